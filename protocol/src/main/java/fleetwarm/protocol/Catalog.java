package fleetwarm.protocol;

import fleetwarm.codec.ByteReader;
import java.util.Arrays;

/**
 * The distinct claims and parts that one client has received, numbered from 0. An index keeps its
 * meaning for the catalog's life, so a verdict can be remembered under it. Any thread may read it.
 * A {@link Numbering} makes it grow, and holds its lock meanwhile.
 */
public final class Catalog {
  /** In place of an index: there was no room. */
  static final int LEFT = -1;

  /** What a claim or a part takes beside its content, in arrays that are half empty. */
  static final int ITEM_BYTES = 56;

  // Arrays are filled before the counts admit to it, and replaced by copies when they are full.
  private volatile byte[][] claimBuffers = new byte[0][];
  private volatile long[] claimSpans = new long[0];
  private volatile int[][] parts = new int[0][];
  private volatile int claimCount;
  private volatile int partCount;
  private volatile long heapBytes;

  private final Lookup claimLookup = new ClaimLookup();
  private final Lookup partLookup = new PartLookup();

  public int claimCount() {
    return claimCount;
  }

  public int partCount() {
    return partCount;
  }

  /** An estimate of the heap that it holds. */
  public long heapBytes() {
    return heapBytes;
  }

  /** The indexes of a part's claims. The caller must not change the array. */
  public int[] part(int index) {
    return parts[index];
  }

  /** A new reader over exactly one claim's bytes. */
  public ByteReader claim(int index) {
    long span = claimSpans[index];
    return new ByteReader(claimBuffers[index], start(span), (int) span);
  }

  /**
   * Appends claims and parts that are known to be new, unless they would pass the budget. The
   * claims lie in {@code buffer}; a span is an offset and a length, 32 bits each.
   */
  boolean append(byte[] buffer, long[] spans, int[][] added, long budgetBytes) {
    long bytes = heapBytes + (spans.length == 0 ? 0 : buffer.length);
    for (int[] part : added) {
      bytes += (long) Integer.BYTES * part.length;
    }
    bytes += (long) ITEM_BYTES * (spans.length + added.length);
    if (bytes > budgetBytes) {
      return false;
    }
    int claimEnd = claimCount + spans.length;
    int partEnd = partCount + added.length;
    makeRoom(claimEnd, partEnd);
    Arrays.fill(claimBuffers, claimCount, claimEnd, buffer);
    System.arraycopy(spans, 0, claimSpans, claimCount, spans.length);
    System.arraycopy(added, 0, parts, partCount, added.length);
    claimCount = claimEnd;
    partCount = partEnd;
    heapBytes = bytes;
    return true;
  }

  /** Returns the index of a claim that may be here already, or {@link #LEFT}. */
  int internClaim(byte[] buffer, long span, long budgetBytes) {
    int next = claimCount;
    makeRoom(next + 1, 0);
    byte[] claim = Arrays.copyOfRange(buffer, start(span), start(span) + (int) span);
    claimBuffers[next] = claim;
    claimSpans[next] = claim.length;
    int index = admit(claimLookup, next, claim.length, budgetBytes);
    claimCount = Math.max(next, index + 1);
    return index;
  }

  /** Returns the index of a part that may be here already, or {@link #LEFT}. */
  int internPart(int[] claims, long budgetBytes) {
    int next = partCount;
    makeRoom(0, next + 1);
    parts[next] = claims;
    int index = admit(partLookup, next, (long) Integer.BYTES * claims.length, budgetBytes);
    partCount = Math.max(next, index + 1);
    return index;
  }

  private int admit(Lookup lookup, int next, long contentBytes, long budgetBytes) {
    int index = lookup.first(next);
    if (index == next) {
      long bytes = heapBytes + contentBytes + ITEM_BYTES;
      if (bytes > budgetBytes) {
        return LEFT;
      }
      heapBytes = bytes;
    }
    return index;
  }

  private void makeRoom(int claimEnd, int partEnd) {
    if (claimEnd > claimSpans.length) {
      claimBuffers = Arrays.copyOf(claimBuffers, Math.max(claimEnd, 2 * claimCount));
      claimSpans = Arrays.copyOf(claimSpans, claimBuffers.length);
    }
    if (partEnd > parts.length) {
      parts = Arrays.copyOf(parts, Math.max(partEnd, 2 * partCount));
    }
  }

  private static int start(long span) {
    return (int) (span >>> 32);
  }

  private final class ClaimLookup extends Lookup {
    @Override
    int hash(int claim) {
      byte[] buffer = claimBuffers[claim];
      int hash = 0;
      for (int at = start(claimSpans[claim]), end = end(claim); at < end; at++) {
        hash = 1_000_003 * hash + buffer[at];
      }
      return hash;
    }

    @Override
    boolean same(int claim, int other) {
      return Arrays.equals(
          claimBuffers[claim],
          start(claimSpans[claim]),
          end(claim),
          claimBuffers[other],
          start(claimSpans[other]),
          end(other));
    }

    private int end(int claim) {
      long span = claimSpans[claim];
      return start(span) + (int) span;
    }
  }

  private final class PartLookup extends Lookup {
    @Override
    int hash(int part) {
      return Arrays.hashCode(parts[part]);
    }

    @Override
    boolean same(int part, int other) {
      return Arrays.equals(parts[part], parts[other]);
    }
  }
}
