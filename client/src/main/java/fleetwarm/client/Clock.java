package fleetwarm.client;

/** Deadlines on the monotonic clock. */
public final class Clock {
  /** A century. Much more would overflow in nanoseconds. */
  private static final long LONGEST_MS = 100L * 365 * 24 * 60 * 60 * 1_000;

  private Clock() {}

  public static long after(long ms) {
    return System.nanoTime() + Math.max(-LONGEST_MS, Math.min(ms, LONGEST_MS)) * 1_000_000;
  }

  /** The time left, rounded up; 0 once the deadline has passed. */
  public static int msUntil(long deadlineNs) {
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
