package fleetwarm.hotspot.fingerprint;

import java.io.IOException;
import java.util.Arrays;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;

/** Finds the index of an archive that lies in another, in bounded time and memory. */
final class NestedZip {
  private static final int MOST_BYTES = 64 << 20;
  private static final int TAIL_BYTES = 128 << 10;

  private NestedZip() {}

  /**
   * Takes its entry in the outer index, and where its bytes start. Gives no bytes unless it is a
   * plain archive, whose index and comment fit into the tail.
   */
  static byte[] indexOf(CodeFile outer, Bytes entry, long start) throws IOException {
    long packedBytes = entry.u4(20);
    if (Math.max(packedBytes, entry.u4(24)) > MOST_BYTES) {
      return new byte[0];
    }
    long stored = Math.min(packedBytes, TAIL_BYTES);
    Bytes tail =
        entry.u2(10) == 0
            ? Bytes.read(outer, start + packedBytes - stored, stored)
            : new Bytes(inflateTail(outer, start, start + packedBytes));
    int end = tail.length() - Jar.END_BYTES;
    while (end >= 0
        && (tail.u4(end) != Jar.END || end + Jar.END_BYTES + tail.u2(end + 20) != tail.length())) {
      end--;
    }
    boolean isPlain =
        end >= 0
            && tail.u4(end + 12) <= end
            && tail.u4(end + 16) + tail.u4(end + 12) + tail.length() - end == entry.u4(24);
    return isPlain
        ? Arrays.copyOfRange(tail.array(), end - (int) tail.u4(end + 12), end)
        : new byte[0];
  }

  private static byte[] inflateTail(CodeFile outer, long start, long end) throws IOException {
    byte[] window = new byte[2 * TAIL_BYTES];
    int filled = 0;
    try (Inflater inflater = new Inflater(true)) {
      for (long at = start; !inflater.finished(); ) {
        if (filled == window.length) {
          System.arraycopy(window, TAIL_BYTES, window, 0, TAIL_BYTES);
          filled = TAIL_BYTES;
        }
        int more = inflater.inflate(window, filled, window.length - filled);
        filled += more;
        if (more == 0 && !inflater.finished()) {
          if (at == end || !inflater.needsInput()) {
            return new byte[0];
          }
          int length = (int) Math.min(TAIL_BYTES, end - at);
          inflater.setInput(outer.read(at, length));
          at += length;
        }
        if (inflater.getBytesWritten() > MOST_BYTES) {
          return new byte[0];
        }
      }
    } catch (DataFormatException damaged) {
      return new byte[0];
    }
    return Arrays.copyOfRange(window, Math.max(0, filled - TAIL_BYTES), filled);
  }
}
