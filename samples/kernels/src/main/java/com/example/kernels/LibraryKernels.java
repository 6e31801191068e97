package com.example.kernels;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.Base64;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.zip.CRC32C;

/** Kernels on everyday parts of the JDK, many of which have intrinsics. */
final class LibraryKernels {
  private LibraryKernels() {}

  /** A thread's own value. */
  static final class Locals extends Kernel {
    static final ThreadLocal<int[]> SCRATCH = ThreadLocal.withInitial(() -> new int[1]);

    @Override
    long run(int i) {
      SCRATCH.get()[0] = 0;
      for (int j = 0; j < 32; j++) {
        SCRATCH.get()[0] += i + j;
      }
      return SCRATCH.get()[0];
    }
  }

  /** Locks that nobody else wants. */
  static final class Locks extends Kernel {
    static final Object MONITOR = new Object();
    final ReentrantLock lock = new ReentrantLock();
    int count;

    @Override
    long run(int i) {
      count = 0;
      for (int j = 0; j < 8; j++) {
        synchronized (MONITOR) {
          count += i;
        }
        lock.lock();
        try {
          count ^= j;
        } finally {
          lock.unlock();
        }
      }
      return count;
    }
  }

  /** Lookups in a concurrent map. */
  static final class Concurrent extends Kernel {
    static final Map<String, Integer> LENGTHS = new ConcurrentHashMap<>();

    @Override
    long run(int i) {
      long t = 0;
      for (int j = 0; j < 16; j++) {
        t += LENGTHS.computeIfAbsent(words[(i + j) & 63], String::length);
      }
      return t;
    }
  }

  /** A future with stages that wait for it. */
  static final class Futures extends Kernel {
    @Override
    long run(int i) {
      var word = new CompletableFuture<String>();
      CompletableFuture<Integer> result = word.thenApply(String::length).thenApply(n -> n * 3);
      word.complete(words[i & 63]);
      return result.join();
    }
  }

  /** A digest, a checksum and an encoding of a few hundred bytes. */
  static final class Digests extends Kernel {
    final byte[] bytes = String.join(",", words).getBytes(UTF_8);
    final MessageDigest sha;

    Digests() throws NoSuchAlgorithmException {
      sha = MessageDigest.getInstance("SHA-256");
    }

    @Override
    long run(int i) {
      bytes[0] = (byte) i;
      var crc = new CRC32C();
      crc.update(Base64.getEncoder().encode(bytes));
      return crc.getValue() + sha.digest(bytes)[0];
    }
  }

  /** Large integers. */
  static final class Big extends Kernel {
    static final BigInteger MODULUS = BigInteger.TWO.pow(521).subtract(BigInteger.ONE);

    @Override
    long run(int i) {
      BigInteger x = MODULUS.subtract(BigInteger.valueOf(ints[i & 255]));
      return x.multiply(x.shiftRight(7)).mod(MODULUS).longValue();
    }
  }

  /** Logarithms and powers, rounded since the interpreter's may differ in the last place. */
  static final class Maths extends Kernel {
    @Override
    long run(int i) {
      double t = 0;
      for (int j = 0; j < 8; j++) {
        double x = 1 + (ints[(i + j) & 255] & 1023) / 64.0;
        t += Math.log(x) + Math.pow(x, 1.5) + Math.sqrt(x) * Math.exp(-x);
      }
      return Math.round(t);
    }
  }

  /** A loop that C2 turns into vector instructions. */
  static final class Vectors extends Kernel {
    final int[] sums = new int[1024];

    @Override
    long run(int i) {
      for (int j = 0; j < sums.length; j++) {
        sums[j] = ints[j] * i + (ints[j] >> 3);
      }
      return Arrays.hashCode(sums);
    }
  }

  /** Texts of a time and of numbers. */
  static final class Formats extends Kernel {
    static final DateTimeFormatter TIME =
        DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm", Locale.ROOT).withZone(ZoneOffset.UTC);

    @Override
    long run(int i) {
      int value = ints[i & 255];
      String time = TIME.format(Instant.ofEpochSecond(value));
      return String.format(Locale.ROOT, "%s %8d %s", time, value, value / 7.0).hashCode();
    }
  }

  /** The JDK's buffer outside the heap. */
  static final class Direct extends Kernel {
    final ByteBuffer buffer = ByteBuffer.allocateDirect(512);

    @Override
    long run(int i) {
      long t = 0;
      for (int j = 0; j < 64; j++) {
        buffer.putLong(8 * j, (long) i + j);
      }
      for (int j = 0; j < 128; j++) {
        t += buffer.getInt(4 * j);
      }
      return t;
    }
  }
}
