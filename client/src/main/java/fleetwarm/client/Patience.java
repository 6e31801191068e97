package fleetwarm.client;

/**
 * How long one job waits for nodes that took its request. It follows what answers have needed, so
 * slow links cost time and not the answer. It belongs to one thread.
 */
final class Patience {
  /** A node gives up on its peers sooner. */
  static final int MAX_MS = 12_000;

  private static final int MARGIN = 3;

  private final int leastMs;
  private long ms;
  private long startNs;

  Patience(int leastMs) {
    this.leastMs = leastMs;
    ms = leastMs;
  }

  /** Begins a wait, and returns its deadline. */
  long begin() {
    startNs = System.nanoTime();
    return Clock.after(ms);
  }

  /** Ends a wait, with or without an answer. */
  void end() {
    took(Clock.msSince(startNs));
  }

  /** How long the next wait may be. */
  long ms() {
    return ms;
  }

  /** Takes how long a wait was. One that ran out makes the next twice as long. */
  void took(long tookMs) {
    ms = Math.min(Math.max(leastMs, Math.min(MARGIN * tookMs, 2 * ms)), MAX_MS);
  }
}
