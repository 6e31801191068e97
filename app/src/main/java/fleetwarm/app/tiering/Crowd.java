package fleetwarm.app.tiering;

/**
 * The instances that run this build now, and this one's turn among them. Each draws a lot for every
 * routine. The lowest lots have their turn at once, and the number who have had it doubles with
 * every round, so some instance always steps in and none needs a lease. Any thread may call it.
 */
final class Crowd {
  /** Lots are drawn evenly from zero up to this. */
  static final int LOTS = Integer.MAX_VALUE;

  /** About so many instances have their turn at once. */
  private static final double FIRST = 2;

  /** Time enough for a publish to come round by the feed. */
  private static final double ROUND_NS = 1e9;

  private volatile int size = 1;
  private volatile boolean cacheAway;
  private volatile long sinceNs;

  /** The number of instances, this one included, or 0 while the cache is not heard. */
  int size() {
    return size;
  }

  void setSize(int instances) {
    if (size == 0) {
      sinceNs = System.nanoTime();
    }
    cacheAway = false;
    size = instances;
  }

  void loseCache() {
    cacheAway = true;
    size = 0;
  }

  boolean isCacheAway() {
    return cacheAway;
  }

  /**
   * Tells whether this instance should compile a unit now on behalf of the others. Most of them
   * never are asked to, however long it takes, so a lone instance compiles as a cache-free one.
   */
  boolean goesFirst(Unit unit, long nowNs) {
    return size > 1 && unit.lot < LOTS / 4 && isTurnOf(unit.lot, unit.wantedNs, nowNs);
  }

  /** Rounds count from {@code fromNs}, or from when the cache was last found if that is later. */
  boolean isTurnOf(int lot, long fromNs, long nowNs) {
    int instances = size;
    double ahead = (instances - 1.0) * lot / LOTS;
    double rounds = Math.min(nowNs - fromNs, nowNs - sinceNs) / ROUND_NS;
    return instances > 0 && (ahead < FIRST || ahead < FIRST * Math.pow(2, rounds));
  }
}
