package fleetwarm.hotspot.seeder;

/**
 * When C2 may have the next few methods that the seeder itself does not need. It pauses after each
 * batch, the longer the busier the service is, so that the service catches up. Every start pays for
 * those methods until they have entries, so C2 works a third of the time at least. See
 * journal/a-stopped-seeder.md.
 */
final class Pace {
  /** The use of the processors is judged over so long. */
  static final long WINDOW_NS = 100_000_000;

  /** The longest pause, in times that the work before it took. */
  private static final int WHEN_BUSY = 2;

  /** Beside a calm service, batches follow each other for so long before it is judged again. */
  static final long SPELL_NS = 1_000_000_000;

  /**
   * Shares of the cores. Below the first, the service gets all that it needs beside C2. A service
   * that gets only the second may have neighbours on them.
   */
  private static final double CALM = 0.45;

  private static final double BUSY = 0.6;

  private final int cores;
  private boolean isWorking;
  private boolean isCalm;
  private long workNs;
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
    if (isWorking && isCalm && tookNs < SPELL_NS) {
      return true;
    } else if (isWorking) {
      workNs = tookNs;
    } else {
      double pause = pauseAt(cpuNs - cpuSinceNs, tookNs);
      if (tookNs < Math.max(WINDOW_NS, workNs * pause)) {
        return false;
      }
      isCalm = pause == 0;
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
