package fleetwarm.client;

/**
 * How long a download waits for one segment. When the feed times out, the next nodes get only a
 * glance, so that a whole minority of thin links costs little more than one. After that the wait
 * doubles, as all links may be slow. It belongs to the follower's thread.
 */
final class SegmentTimeout {
  private static final int FIRST_MS = 1_000;
  private static final int LAST_MS = 60_000;
  private static final int GLANCE_MS = 200;

  /** A glance lasts some round trips too: TCP starts slowly. */
  private static final int GLANCE_ANSWERS = 4;

  private final int minority;
  private int timeouts;
  private int glances;

  SegmentTimeout(int nodes) {
    minority = nodes / 2;
  }

  /** For a download whose answer took so long to start. */
  long ms(long answerMs) {
    if (timeouts > 0 && timeouts <= glances) {
      return Math.min(FIRST_MS, Math.max(GLANCE_MS, GLANCE_ANSWERS * answerMs));
    }
    int doublings = Math.max(0, timeouts - glances - 1);
    return (long) Math.min(LAST_MS, Math.scalb((double) FIRST_MS, doublings));
  }

  /** Returns whether to ask the next node without a pause. A herd's packs must not be hurried. */
  boolean expired(boolean inFeed) {
    if (timeouts++ == 0) {
      glances = inFeed ? Math.max(0, minority - 1) : 0;
    }
    return inFeed && timeouts <= minority;
  }

  void reset() {
    timeouts = 0;
  }
}
