package fleetwarm.hotspot.wire;

import static fleetwarm.hotspot.machine.Raw.UNSAFE;

import fleetwarm.client.Socket;
import fleetwarm.hotspot.machine.Raw;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A socket through system calls. */
final class SystemSocket implements Socket {
  static final int STREAM = 1;
  static final int DATAGRAM = 2;
  static final int SOL_SOCKET = 1;

  private static final int SO_ERROR = 4;
  private static final int SO_LINGER = 13;
  private static final int SOL_TCP = 6;
  private static final int TCP_NODELAY = 1;
  private static final int MSG_PEEK = 2;
  private static final int MSG_NOSIGNAL = 0x4000;

  private final int type;
  private @Nullable Descriptor descriptor;
  private boolean closed;

  /** It has no descriptor until {@link #connect} knows the address's family. */
  SystemSocket(int type) {
    this.type = type;
  }

  /** An accepted connection. What was written to it still arrives after it is closed. */
  SystemSocket(Descriptor accepted) {
    type = STREAM;
    descriptor = accepted;
  }

  @Override
  public void connect(String literal, int port, int timeoutMs) throws IOException {
    long startNs = System.nanoTime();
    byte[] address = SocketAddresses.of(literal, port);
    Descriptor socket = open(SocketAddresses.family(address));
    try {
      if (type == STREAM) {
        socket.setOption(SOL_TCP, TCP_NODELAY, 1, Integer.BYTES);
        socket.setOption(SOL_SOCKET, SO_LINGER, 1, 2 * Integer.BYTES); // On, for no time.
      }
      Raw.write(socket.buffer, address, 0, address.length);
      long result = Linux.call(Linux.CONNECT, socket.number, socket.buffer, address.length);
      Linux.check(result == -Linux.EINPROGRESS ? outcome(socket, startNs, timeoutMs) : result);
    } finally {
      socket.leave();
    }
  }

  private static long outcome(Descriptor socket, long startNs, int timeoutMs) throws IOException {
    while (!socket.await(Descriptor.WRITABLE, startNs, timeoutMs)) {
      // A signal came first.
    }
    long size = socket.buffer + Integer.BYTES;
    UNSAFE.putInt(size, Integer.BYTES);
    Linux.check(
        Linux.call(Linux.GETSOCKOPT, socket.number, SOL_SOCKET, SO_ERROR, socket.buffer, size));
    return -Raw.i4(socket.buffer);
  }

  @Override
  public void write(byte[] bytes) throws IOException {
    Descriptor socket = enter();
    try {
      for (int done = 0; done < bytes.length; ) {
        int length = Math.min(bytes.length - done, Descriptor.BUFFER_BYTES);
        Raw.write(socket.buffer, bytes, done, length);
        long count =
            Linux.call(Linux.SENDTO, socket.number, socket.buffer, length, MSG_NOSIGNAL, 0);
        if (count == -Linux.EAGAIN) {
          socket.await(Descriptor.WRITABLE, 0, Descriptor.FOREVER);
        } else {
          done += (int) Linux.check(count);
        }
      }
    } finally {
      socket.leave();
    }
  }

  @Override
  public int read(byte[] bytes, int offset, int length, int timeoutMs) throws IOException {
    long startNs = System.nanoTime();
    Descriptor socket = enter();
    try {
      int wanted = Math.min(length, Descriptor.BUFFER_BYTES);
      long count = receive(socket, wanted, 0);
      while (count == -Linux.EAGAIN) {
        socket.await(Descriptor.READABLE, startNs, timeoutMs);
        count = receive(socket, wanted, 0);
      }
      if (count == 0) {
        socket.checkOpen(); // Our own close looks like the peer's.
      }
      Raw.read(socket.buffer, bytes, offset, (int) Linux.check(count));
      return count == 0 && length > 0 ? -1 : (int) count;
    } finally {
      socket.leave();
    }
  }

  @Override
  public boolean hasInput() throws IOException {
    Descriptor socket = enter();
    try {
      return receive(socket, 1, MSG_PEEK) > 0;
    } finally {
      socket.leave();
    }
  }

  private static long receive(Descriptor socket, int length, int flags) {
    return Linux.call(Linux.RECVFROM, socket.number, socket.buffer, length, flags, 0);
  }

  @Override
  public synchronized void close() {
    closed = true;
    if (descriptor != null) {
      descriptor.close();
    }
  }

  private synchronized Descriptor open(int family) throws IOException {
    if (!closed) {
      descriptor = Descriptor.open(family, type);
    }
    return enter();
  }

  private synchronized Descriptor enter() throws IOException {
    if (descriptor == null) {
      throw new IOException("the socket is closed");
    }
    descriptor.enter();
    return descriptor;
  }
}
