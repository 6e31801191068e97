package fleetwarm.hotspot.machine;

import java.nio.charset.StandardCharsets;
import java.util.Objects;
import jdk.internal.misc.Unsafe;
import org.jspecify.annotations.Nullable;

/** Reads and writes memory by address. No address is checked. */
public final class Raw {
  public static final Unsafe UNSAFE = Unsafe.getUnsafe();

  /** Where the first element of a {@code byte[]} is. */
  public static final long BYTES = Unsafe.ARRAY_BYTE_BASE_OFFSET;

  public static final long LONGS = Unsafe.ARRAY_LONG_BASE_OFFSET;

  /** Up to this size, a loop in C1's code is quicker than the JDK's checks and a native call. */
  private static final int SHORT_BYTES = 384;

  private Raw() {}

  public static int u1(long address) {
    return UNSAFE.getByte(null, address) & 0xFF;
  }

  public static int u2(long address) {
    return UNSAFE.getChar(null, address);
  }

  public static int i4(long address) {
    return UNSAFE.getInt(null, address);
  }

  public static long word(long address) {
    return UNSAFE.getLong(null, address);
  }

  /** Has the processor fetch an address into its cache. C1 keeps a load whose value is unused. */
  public static void touch(long address) {
    var unused = UNSAFE.getByte(null, address);
  }

  public static byte[] bytes(long address, int length) {
    byte[] bytes = new byte[length];
    copy(null, address, bytes, BYTES, length);
    return bytes;
  }

  public static void put(long address, byte[] bytes) {
    copy(bytes, BYTES, null, address, bytes.length);
  }

  /** Copies from a range of an array, which is checked. */
  public static void write(long address, byte[] bytes, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, bytes.length);
    copy(bytes, BYTES + offset, null, address, length);
  }

  public static void read(long address, byte[] bytes, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, bytes.length);
    copy(null, address, bytes, BYTES + offset, length);
  }

  /** Copies between arrays of primitives or, for null, memory. The ranges must not overlap. */
  public static void copy(
      @Nullable Object source, long from, @Nullable Object target, long to, long bytes) {
    if (bytes > SHORT_BYTES) {
      UNSAFE.copyMemory(source, from, target, to, bytes);
      return;
    }
    long at = 0;
    for (; at + Long.BYTES <= bytes; at += Long.BYTES) {
      UNSAFE.putLong(target, to + at, UNSAFE.getLong(source, from + at));
    }
    for (; at < bytes; at++) {
      UNSAFE.putByte(target, to + at, UNSAFE.getByte(source, from + at));
    }
  }

  /** Zeroed memory, which the caller frees with {@link Unsafe#freeMemory}. */
  public static long allocate(long size) {
    long address = UNSAFE.allocateMemory(size);
    UNSAFE.setMemory(address, size, (byte) 0);
    return address;
  }

  /** The text of a string in C's form. */
  public static String text(long address) {
    int length = 0;
    while (u1(address + length) != 0) {
      length++;
    }
    return new String(bytes(address, length), StandardCharsets.UTF_8);
  }

  /** A string in C's form, which the caller frees. */
  public static long allocate(String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    long address = allocate(bytes.length + 1L);
    put(address, bytes);
    return address;
  }
}
