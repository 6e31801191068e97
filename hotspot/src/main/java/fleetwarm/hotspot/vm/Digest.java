package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.machine.Raw;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * A 64-bit digest that is quick in a cold JVM. Two values can be made to have the same, so it may
 * find or sort out a thing, but no claim rests on it.
 */
public final class Digest {
  private Digest() {}

  public static long mix(long digest, long value) {
    long mixed = (digest + value + 1) * 0x9E3779B97F4A7C15L;
    mixed = (mixed ^ (mixed >>> 32)) * 0xD6E8FEB86659FD93L;
    return mixed ^ (mixed >>> 29);
  }

  public static long of(byte[] bytes) {
    return of(bytes, Raw.BYTES, bytes.length);
  }

  public static long of(String text) {
    return of(text.getBytes(StandardCharsets.UTF_8));
  }

  /** Of memory, or of bytes in an object. */
  static long of(@Nullable Object base, long start, int length) {
    long digest = length;
    int at = 0;
    for (; at + Long.BYTES < length; at += Long.BYTES) {
      digest = mix(digest, Raw.UNSAFE.getLong(base, start + at));
    }
    // The last word ends with the bytes. What stands before short ones is a header, and is cut off.
    long last = Raw.UNSAFE.getLong(base, start + length - Long.BYTES);
    return mix(digest, length == 0 ? 0 : last >>> (Byte.SIZE * (at + Long.BYTES - length)));
  }
}
