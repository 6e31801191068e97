package fleetwarm.hotspot.election;

/**
 * Judges whether a seeder waits for profiles that no traffic fills. It would hold its cohort's one
 * place for good. It is handed the time.
 */
final class Starvation {
  /** It starves if it takes so long to use the processor time below. */
  private static final long LONGEST_NS = 10_000_000_000L;

  private static final long FED_CPU_NS = 500_000_000;

  private boolean hasWaited;
  private long fedNs;
  private long cpuWhenFedNs;

  /** Takes whether C2 waits for profiles, and the time that the process has used. */
  boolean judge(boolean waits, long cpuNs, long nowNs) {
    if (!waits || !hasWaited || cpuNs - cpuWhenFedNs > FED_CPU_NS) {
      fedNs = nowNs;
      cpuWhenFedNs = cpuNs;
    }
    hasWaited = waits;
    return nowNs - fedNs > LONGEST_NS;
  }
}
