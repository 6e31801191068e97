package fleetwarm.hotspot.vm;

import java.nio.charset.StandardCharsets;
import jdk.internal.misc.Unsafe;
import org.jspecify.annotations.Nullable;

/**
 * A 64-bit digest that is quick in a cold JVM. It tells apart the versions of a class that a fleet
 * may have; it is no defence against one that was made to collide.
 */
public final class Digest {
  private Digest() {}

  public static long mix(long digest, long value) {
    long mixed = (digest + value + 1) * 0x9E3779B97F4A7C15L;
    mixed = (mixed ^ (mixed >>> 32)) * 0xD6E8FEB86659FD93L;
    return mixed ^ (mixed >>> 29);
  }

  public static long of(byte[] bytes) {
    return of(bytes, Unsafe.ARRAY_BYTE_BASE_OFFSET, bytes.length);
  }

  public static long of(String text) {
    return of(text.getBytes(StandardCharsets.UTF_8));
  }

  /** Equals the digest of the symbol's text. */
  static long ofSymbol(long symbol) {
    return of(null, symbol + Layout.SYMBOL_BODY, Layout.u2(symbol + Layout.SYMBOL_LENGTH));
  }

  private static long of(@Nullable Object base, long start, int length) {
    Unsafe memory = Unsafe.getUnsafe();
    long digest = length;
    int at = 0;
    for (; at + Long.BYTES <= length; at += Long.BYTES) {
      digest = mix(digest, memory.getLong(base, start + at));
    }
    long tail = 0;
    for (; at < length; at++) {
      tail = tail << 8 | (memory.getByte(base, start + at) & 0xFF);
    }
    return mix(digest, tail);
  }
}
