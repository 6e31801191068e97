package fleetwarm.client;

/** Deadlines on the monotonic clock. */
final class Clock {
  private Clock() {}

  static long after(long ms) {
    return System.nanoTime() + ms * 1_000_000;
  }

  /** The time left, rounded up; 0 once the deadline has passed. */
  static int msUntil(long deadlineNs) {
    long leftMs = (deadlineNs - System.nanoTime() + 999_999) / 1_000_000;
    return (int) Math.max(0, Math.min(leftMs, Integer.MAX_VALUE));
  }

  static long msSince(long startNs) {
    return (System.nanoTime() - startNs) / 1_000_000;
  }

  static long earlier(long oneNs, long otherNs) {
    return oneNs - otherNs < 0 ? oneNs : otherNs;
  }
}
