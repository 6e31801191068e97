package com.example.kernels;

import io.netty.buffer.PooledByteBufAllocator;
import io.netty.util.internal.shaded.org.jctools.queues.MpscArrayQueue;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLongFieldUpdater;
import java.util.concurrent.atomic.AtomicReferenceArray;

/** Kernels on queues and buffers. */
final class QueueKernels {
  private QueueKernels() {}

  /** A queue on variable handles. */
  static final class VhQueue extends Kernel {
    static final VarHandle P, C, E = MethodHandles.arrayElementVarHandle(Object[].class);
    volatile long p, c;
    final Object[] b = new Object[64];

    static {
      try {
        P = MethodHandles.lookup().findVarHandle(VhQueue.class, "p", long.class);
        C = MethodHandles.lookup().findVarHandle(VhQueue.class, "c", long.class);
      } catch (ReflectiveOperationException e) {
        throw new IllegalStateException(e);
      }
    }

    boolean offer(Object o) {
      long n;
      do {
        n = (long) P.getVolatile(this);
        if (n - (long) C.getAcquire(this) >= 64) return false;
      } while (!P.compareAndSet(this, n, n + 1));
      E.setRelease(b, (int) n & 63, o);
      return true;
    }

    Object poll() {
      long n = (long) C.get(this);
      Object o = E.getAcquire(b, (int) n & 63);
      if (o != null) {
        E.set(b, (int) n & 63, (Object) null);
        C.setRelease(this, n + 1);
      }
      return o;
    }

    @Override
    long run(int i) {
      for (int j = 0; j < 16; j++) offer(words[(i + j) & 63]);
      long t = 0;
      for (Object o; (o = poll()) != null; ) t += ((String) o).length();
      return t;
    }
  }

  /** A queue on field updaters. */
  static final class UpdQueue extends Kernel {
    static final AtomicLongFieldUpdater<UpdQueue>
        P = AtomicLongFieldUpdater.newUpdater(UpdQueue.class, "p"),
        C = AtomicLongFieldUpdater.newUpdater(UpdQueue.class, "c");
    volatile long p, c;
    final AtomicReferenceArray<Object> b = new AtomicReferenceArray<>(64);

    boolean offer(Object o) {
      long n;
      do {
        n = p;
        if (n - c >= 64) return false;
      } while (!P.compareAndSet(this, n, n + 1));
      b.lazySet((int) n & 63, o);
      return true;
    }

    Object poll() {
      long n = c;
      Object o = b.get((int) n & 63);
      if (o != null) {
        b.lazySet((int) n & 63, null);
        C.lazySet(this, n + 1);
      }
      return o;
    }

    @Override
    long run(int i) {
      for (int j = 0; j < 16; j++) offer(words[(i + j) & 63]);
      long t = 0;
      for (Object o; (o = poll()) != null; ) t += ((String) o).length();
      return t;
    }
  }

  /** A queue of JCTools, on offsets for Unsafe. */
  static final class Jc extends Kernel {
    Queue<Object> q = new MpscArrayQueue<>(64);

    @Override
    long run(int i) {
      for (int j = 0; j < 16; j++) q.offer(words[(i + j) & 63]);
      long t = 0;
      for (Object o; (o = q.poll()) != null; ) t += ((String) o).length();
      return t;
    }
  }

  /** Netty's pooled buffer. */
  static final class Buf extends Kernel {
    @Override
    long run(int i) {
      var b = PooledByteBufAllocator.DEFAULT.directBuffer(256);
      for (int j = 0; j < 32; j++) b.writeInt(i + j).writeByte(j);
      long t = 0;
      while (b.isReadable()) t += (long) b.readInt() + b.readByte();
      b.release();
      return t;
    }
  }

  /** A buffer on the heap. */
  static final class Nio extends Kernel {
    ByteBuffer b = ByteBuffer.allocate(512);

    @Override
    long run(int i) {
      b.clear();
      for (int j = 0; j < 16; j++) b.putInt(i + j).putLong(j);
      b.put(words[i & 63].getBytes(StandardCharsets.UTF_8)).flip();
      long t = 0;
      for (int j = 0; j < 16; j++) t += b.getInt() + b.getLong();
      return t
          + new String(b.array(), b.position(), b.remaining(), StandardCharsets.UTF_8).length();
    }
  }
}
