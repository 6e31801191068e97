package fleetwarm.hotspot.handover;

/**
 * Paces a {@link FullHandover}, so that the compilers take a bounded share of the process's CPU
 * time, and little code runs in C1's slow form at once. It is handed the clocks.
 */
final class Allowance {
  /** The compilers and the hand-over take one part in so many of the CPU time. */
  private static final int CPU_DIVISOR = 4;

  /**
   * C2 comes to a method only some time after its move, so a part of the estimate is paid at once.
   * Most code is too cold for C2, and the rest is paid when the compilers' clock shows it.
   */
  private static final int ESTIMATE_DIVISOR = 8;

  /** No more can be saved up, so that a quiet time is not followed by a burst. */
  private static final long MOST_SAVED_NS = 10_000_000;

  /** The compilers' clock is the wall's, and would charge a process for having been frozen. */
  private static final long MOST_OWED_NS = 2_000_000_000;

  private long cpuNs;
  private long compilingNs;
  private long leftNs;

  Allowance(long cpuNs, long compilingNs) {
    this.cpuNs = cpuNs;
    this.compilingNs = compilingNs;
  }

  /** Takes all that the process and its compilers have used so far. */
  void advance(long nextCpuNs, long nextCompilingNs) {
    leftNs += (nextCpuNs - cpuNs) / CPU_DIVISOR - (nextCompilingNs - compilingNs);
    leftNs = Math.max(-MOST_OWED_NS, Math.min(leftNs, MOST_SAVED_NS));
    cpuNs = nextCpuNs;
    compilingNs = nextCompilingNs;
  }

  boolean isLeft() {
    return leftNs > 0;
  }

  /** For one move: what it took itself, and what compiling its code would take. */
  void pay(long tookNs, long estimateNs) {
    leftNs -= tookNs + estimateNs / ESTIMATE_DIVISOR;
  }
}
