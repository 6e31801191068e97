package fleetwarm.hotspot.heritage;

/** Decides when an heir's wait has nothing more to gain. It is handed the time. */
final class Ripening {
  /**
   * The last part in so many of the hot methods may be of classes that this release never loads.
   */
  private static final int STRAGGLERS = 10;

  private static final long QUIET_NS = 10_000_000_000L;
  private static final long BUSY_CPU_NS = 2_000_000_000L;

  private int ripeAtQuiet = -1;
  private long quietSinceNs;
  private long cpuAtQuietNs;

  /**
   * Whether C2 has been asked for all but a few hot methods; or for most, and the service has long
   * been busy while no other became ripe. Call it often.
   */
  boolean isThrough(int ripe, int hot, boolean hasAskedForAll, long nowNs, long cpuNs) {
    boolean hasGrown = ripe > ripeAtQuiet;
    boolean isQuiet = !hasGrown && nowNs - quietSinceNs >= QUIET_NS;
    boolean isStuck = isQuiet && cpuNs - cpuAtQuietNs >= BUSY_CPU_NS;
    if (hasGrown || isQuiet || !hasAskedForAll) {
      ripeAtQuiet = ripe;
      quietSinceNs = nowNs;
      cpuAtQuietNs = cpuNs;
    }
    return hasAskedForAll && hot > 0 && ripe >= hot - hot / (isStuck ? 2 : STRAGGLERS);
  }
}
