package fleetwarm.protocol;

import fleetwarm.codec.ByteReader;
import java.util.Arrays;

/**
 * The distinct claims and parts of one chain of segments, numbered from 0. An index keeps its
 * meaning for the catalog's life, so a verdict can be remembered under it. Indexes of different
 * catalogs are unrelated. One thread makes it grow, and any thread may read it meanwhile.
 */
public final class Catalog {
  // Arrays are filled before the counts admit to it, and replaced by copies when they are full.
  private volatile byte[][] claimBuffers = new byte[0][];
  private volatile long[] claimSpans = new long[0];
  private volatile int[][] parts = new int[0][];
  private volatile int claimCount;
  private volatile int partCount;

  Catalog() {}

  public int claimCount() {
    return claimCount;
  }

  public int partCount() {
    return partCount;
  }

  /** The indexes of a part's claims. The caller must not change the array. */
  public int[] part(int index) {
    return parts[index];
  }

  /** A new reader over exactly one claim's bytes. */
  public ByteReader claim(int index) {
    long span = claimSpans[index];
    return new ByteReader(claimBuffers[index], (int) (span >>> 32), (int) span);
  }

  /** Appends claims that lie in {@code buffer}; a span is an offset and a length, 32 bits each. */
  void addClaims(byte[] buffer, long[] spans) {
    int start = claimCount;
    int end = start + spans.length;
    if (end > claimSpans.length) {
      claimBuffers = Arrays.copyOf(claimBuffers, Math.max(end, 2 * start));
      claimSpans = Arrays.copyOf(claimSpans, Math.max(end, 2 * start));
    }
    Arrays.fill(claimBuffers, start, end, buffer);
    System.arraycopy(spans, 0, claimSpans, start, spans.length);
    claimCount = end;
  }

  void addParts(int[][] added) {
    int start = partCount;
    int end = start + added.length;
    if (end > parts.length) {
      parts = Arrays.copyOf(parts, Math.max(end, 2 * start));
    }
    System.arraycopy(added, 0, parts, start, added.length);
    partCount = end;
  }
}
