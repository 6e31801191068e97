package fleetwarm.hotspot.memory;

import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Raw;

/**
 * How many blocks the C library has on its free lists.
 *
 * @param large at most so many have a page or more
 */
record FreeBlocks(long all, long large) {
  /** Holds up {@code malloc} for each of them. */
  static FreeBlocks count() {
    long all = 0;
    long large = 0;
    // A line for each range of sizes: <size from="33" to="48" total="144" count="3"/>
    for (String line : report().split("\n", 0)) {
      if (line.contains(" from=")) {
        long count = numberOf("count", line);
        all += count;
        if (numberOf("to", line) >= Native.PAGE) {
          large += Math.min(count, numberOf("total", line) / Native.PAGE);
        }
      }
    }
    return new FreeBlocks(all, large);
  }

  private static String report() {
    long textAndSize = Raw.allocate(2 * Long.BYTES);
    long stream =
        Native.call(Native.function("open_memstream"), textAndSize, textAndSize + Long.BYTES, 0);
    if (stream != 0) {
      Native.call(Native.function("malloc_info"), 0, stream, 0);
      Native.call(Native.function("fclose"), stream, 0, 0);
    }
    long text = Raw.word(textAndSize);
    try {
      return text == 0 ? "" : Raw.text(text);
    } finally {
      Native.call(Native.function("free"), text, 0, 0);
      Raw.UNSAFE.freeMemory(textAndSize);
    }
  }

  private static long numberOf(String attribute, String line) {
    int start = line.indexOf(" " + attribute + "=") + attribute.length() + 3;
    return Long.parseLong(line.substring(start, line.indexOf('"', start)));
  }
}
