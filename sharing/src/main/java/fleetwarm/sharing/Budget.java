package fleetwarm.sharing;

import java.util.BitSet;

/**
 * The memory that received entries hold, in the inbox and after it, and the routines that have lost
 * entries to its limit. Any thread may call it.
 */
final class Budget {
  /** What an entry costs beside its code and its list of parts: its rows, slot and name. */
  private static final int ENTRY_BYTES = 512;

  /**
   * Routines whose entries were never filed are remembered by hash, in fixed memory. A collision
   * costs one needless fetch.
   */
  private static final int MARKS = 1 << 20;

  private final long limit;
  private final BitSet marks = new BitSet(0);
  private long held;
  private long left;

  Budget(long limit) {
    this.limit = limit;
  }

  static long bytesOf(int payloadBytes, int parts) {
    return ENTRY_BYTES + payloadBytes + (long) Integer.BYTES * parts;
  }

  long limit() {
    return limit;
  }

  /** Names are never dropped, so those that only the cache has named have a limit of their own. */
  boolean hasRoomForName(long namesBytes) {
    return namesBytes < limit / 2;
  }

  /** Counts an arrival in, if it fits. The last quarter is for what the machine has yet to see. */
  synchronized boolean take(long bytes) {
    boolean fits = held + bytes <= limit;
    held += fits ? bytes : 0;
    return fits;
  }

  synchronized void give(long bytes) {
    held -= bytes;
  }

  /** The most that the machine may keep. */
  long keepable() {
    return limit - limit / 4;
  }

  /** Notes that the cache has an entry for a routine that is not in memory here. */
  synchronized void mark(String routine) {
    marks.set(markOf(routine));
  }

  /** Notes that an entry has been dropped. */
  synchronized void countLeft() {
    left++;
  }

  synchronized boolean hasMarks() {
    return !marks.isEmpty();
  }

  synchronized boolean isMarked(String routine) {
    return marks.get(markOf(routine));
  }

  synchronized long held() {
    return held;
  }

  synchronized long left() {
    return left;
  }

  private static int markOf(String routine) {
    return routine.hashCode() & (MARKS - 1);
  }
}
