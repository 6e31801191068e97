package fleetwarm.codec.zip;

import java.io.IOException;

/** The part of a source that was read last. Entries mostly lie in order, so a read serves many. */
final class Window {
  byte[] bytes = {};

  private final Source source;
  private final int aheadBytes;
  private long start;
  private int length;

  Window(Source source, int aheadBytes) {
    this.source = source;
    this.aheadBytes = aheadBytes;
  }

  /** Makes {@link #bytes} hold a range of the source, and returns the range's index there. */
  int slideTo(long from, int count) throws IOException {
    if (from < start || from > start + length - count) {
      source.checkRange(from, count);
      int wanted = (int) Math.min(Math.max(count, aheadBytes), source.length() - from);
      if (wanted > bytes.length) {
        bytes = new byte[wanted];
      }
      length = 0;
      source.read(from, bytes, wanted);
      start = from;
      length = wanted;
    }
    return (int) (from - start);
  }

  int u2(int at) {
    return (bytes[at] & 0xFF) | (bytes[at + 1] & 0xFF) << 8;
  }

  /** A leaf, since calls are most of what a directory costs before this is compiled. */
  long u4(int at) {
    return (bytes[at] & 0xFF)
        | (bytes[at + 1] & 0xFF) << 8
        | (bytes[at + 2] & 0xFF) << 16
        | (bytes[at + 3] & 0xFFL) << 24;
  }

  long u8(int at) {
    return u4(at) | u4(at + 4) << 32;
  }
}
