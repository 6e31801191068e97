package fleetwarm.sharing;

/**
 * The instances that run this build now, and this one's place among them. Each draws a lot for
 * every routine. The lowest lots have their turn to publish at once, and the number who have had it
 * doubles with every round, so some instance always steps in and none needs a lease.
 */
final class Crowd {
  /** Lots are drawn evenly from zero up to this. */
  static final int LOTS = Integer.MAX_VALUE;

  /** About so many instances have their turn at once. */
  private static final double FIRST = 2;

  /** Time enough for a publish to come round by the feed. */
  private static final double ROUND_NS = 2e9;

  /** A feed that has news answers at least twice in this time, unless the nodes are behind. */
  private static final long STALL_NS = 800_000_000;

  /** After so many answers with no entry, a feed may be silent because it is idle. */
  private static final int QUIET_ANSWERS = 3;

  private int size;
  private boolean cacheAway;
  private long sinceNs;
  private long answeredNs;
  private int emptyAnswers = QUIET_ANSWERS;

  Crowd(int size, long nowNs) {
    this.size = size;
    this.sinceNs = nowNs;
  }

  /** The number of instances, this one included, or 0 while the cache is not heard. */
  int size() {
    return size;
  }

  boolean isCacheAway() {
    return cacheAway;
  }

  /** Takes the cache's latest count, or 0 if it does not answer. */
  void hear(int instances, boolean withEntries, long nowNs) {
    if (size == 0) {
      sinceNs = nowNs;
    }
    emptyAnswers = withEntries || size == 0 ? 0 : Math.min(emptyAnswers + 1, QUIET_ANSWERS);
    answeredNs = nowNs;
    cacheAway = instances == 0;
    size = instances;
  }

  /** Whether the feed is late. What others publish would then not come round within a round. */
  boolean isStalled(long nowNs) {
    return size > 1 && emptyAnswers < QUIET_ANSWERS && nowNs - answeredNs > STALL_NS;
  }

  /** Starts the rounds again while the feed is late, or ever more publishes would keep it so. */
  boolean restartIfStalled(long nowNs) {
    boolean stalled = isStalled(nowNs);
    sinceNs = stalled ? nowNs : sinceNs;
    return stalled;
  }

  /** About how many instances have drawn a lower lot. */
  double ahead(int lot) {
    return Math.max(0, size - 1.0) * lot / LOTS;
  }

  /** When a lot has its turn. Rounds count from when the cache was last found, at the earliest. */
  long turnNs(int lot, long fromNs) {
    return afterRounds(Math.max(1, ahead(lot) / FIRST), fromNs);
  }

  /** The same with nobody sharing the first turn, which divides work among as few as two. */
  long soleTurnNs(int lot, long fromNs) {
    return afterRounds(1 + ahead(lot), fromNs);
  }

  private long afterRounds(double growth, long fromNs) {
    long startNs = fromNs - sinceNs > 0 ? fromNs : sinceNs;
    return startNs + (long) (ROUND_NS * Math.log(growth) / Math.log(2));
  }
}
