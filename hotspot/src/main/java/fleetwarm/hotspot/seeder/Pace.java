package fleetwarm.hotspot.seeder;

/**
 * When C2 may have the next few methods that the seeder itself does not need. It pauses after each
 * batch, the longer the busier the service is, so that it takes a thirtieth of a busy one's time.
 */
final class Pace {
  /** The use of the processors is judged over so long. */
  static final long WINDOW_NS = 100_000_000;

  /** The longest pause, in times that the batch before it took. */
  private static final int WHEN_BUSY = 30;

  /**
   * Shares of the cores. Below the first, the service gets all that it needs beside C2. A service
   * that gets only the second may have neighbours on them.
   */
  private static final double CALM = 0.45;

  private static final double BUSY = 0.6;

  private final int cores;
  private boolean isWorking;
  private long batchNs;
  private long sinceNs;
  private long cpuSinceNs;

  Pace(int cores, long nowNs, long cpuNs) {
    this.cores = cores;
    sinceNs = nowNs;
    cpuSinceNs = cpuNs;
  }

  /**
   * Ask while C2 has no backlog, and give it work if the answer is yes.
   *
   * @param cpuNs the processor time of the whole process so far
   */
  boolean allows(long nowNs, long cpuNs) {
    long tookNs = nowNs - sinceNs;
    if (isWorking) {
      batchNs = tookNs;
    } else if (tookNs < Math.max(WINDOW_NS, batchNs * pauseAt(cpuNs - cpuSinceNs, tookNs))) {
      return false;
    }
    isWorking = !isWorking;
    sinceNs = nowNs;
    cpuSinceNs = cpuNs;
    return isWorking;
  }

  private double pauseAt(long cpuNs, long tookNs) {
    double use = (double) cpuNs / Math.max(1, cores * tookNs);
    return WHEN_BUSY * Math.clamp((use - CALM) / (BUSY - CALM), 0, 1);
  }
}
