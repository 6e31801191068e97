package fleetwarm.hotspot.seeder;

/**
 * When C2 may have the next few methods that the seeder itself does not need. They get the
 * processor time that the service leaves, and a thirtieth of the time if it leaves none.
 */
final class Pace {
  private static final int WHEN_BUSY = 30;

  /** The use of the processors is judged over so long. */
  static final long WINDOW_NS = 100_000_000;

  private static final double SPARE_CORES = 0.25;

  private final int cores;
  private boolean isWorking;
  private long sinceNs;
  private long cpuSinceNs;
  private long dueNs;

  Pace(int cores, long nowNs, long cpuNs) {
    this.cores = cores;
    sinceNs = nowNs;
    cpuSinceNs = cpuNs;
    dueNs = nowNs;
  }

  /**
   * Ask while C2 has no backlog, and give it work if the answer is yes.
   *
   * @param cpuNs the processor time of the whole process so far
   */
  boolean allows(long nowNs, long cpuNs) {
    long tookNs = nowNs - sinceNs;
    if (isWorking) {
      dueNs = nowNs + WHEN_BUSY * tookNs;
      isWorking = false;
    } else if (tookNs >= WINDOW_NS) {
      isWorking = nowNs - dueNs >= 0 || cpuNs - cpuSinceNs < (cores - SPARE_CORES) * tookNs;
    } else {
      return false;
    }
    sinceNs = nowNs;
    cpuSinceNs = cpuNs;
    return isWorking;
  }
}
