package fleetwarm.hotspot.seeder;

/**
 * How long the {@link Probe} tries in vain before it blames the JVM. A long gap between two tries
 * counts as a short one, since the process was paused or had no core. It is handed the time.
 */
final class Patience {
  static final long MOST_NS = 60_000_000_000L;
  private static final long LONGEST_GAP_NS = 200_000_000;

  private long spentNs;
  private long lastNs;

  Patience(long nowNs) {
    lastNs = nowNs;
  }

  /** Call it after each try that has failed. */
  boolean lasts(long nowNs) {
    spentNs += Math.min(nowNs - lastNs, LONGEST_GAP_NS);
    lastNs = nowNs;
    return spentNs < MOST_NS;
  }
}
