package fleetwarm.client;

/**
 * Decides how long an exit waits for the cache. It has one allowance of waiting, to which this
 * process's own work does not count. Only a fast cache renews that, with each prompt answer: the
 * answers of a slow one would add up to a late exit. It belongs to the thread that exits.
 */
final class Flush {
  /** Leaves time for the rest of an exit within 200 ms. */
  static final long ALLOWANCE_NS = 160_000_000;

  private static final long LIMIT_NS = 5_000_000_000L;

  /** A cache is fast if any of its answers has come so soon. */
  private static final long FAST_NS = 25_000_000;

  private final Network network;
  private final long sinceNs;
  private final long allowanceNs;
  private final int firstAnswers;
  private final boolean wasDownloading;
  private long lookedNs;
  private long waitedNs;
  private boolean wasWorking = true; // Closing has been work so far.
  private int answers;

  Flush(Network network, long sinceNs, long allowanceNs, int promptAnswers) {
    this.network = network;
    this.sinceNs = sinceNs;
    this.allowanceNs = allowanceNs;
    lookedNs = sinceNs;
    firstAnswers = promptAnswers;
    wasDownloading =
        network.meters.bootNs == 0 && network.meters.fastestAnswerNs() < Long.MAX_VALUE;
    answers = promptAnswers;
  }

  /** Call every few milliseconds. */
  boolean isOver(boolean isWorking, int promptAnswers, long nowNs) {
    if (promptAnswers != answers && isFast()) {
      waitedNs = 0;
    } else if (!isWorking && !wasWorking) {
      waitedNs += nowNs - lookedNs;
    }
    lookedNs = nowNs;
    wasWorking = isWorking;
    answers = promptAnswers;
    return waitedNs >= allowanceNs
        || nowNs - sinceNs >= Math.max(LIMIT_NS, allowanceNs)
        || network.isKnownSilent()
        || (nowNs - sinceNs >= allowanceNs && isHopeless());
  }

  /**
   * Own work does not excuse a cache that is away, has not reacted, or has shown itself to be slow.
   */
  private boolean isHopeless() {
    Meters meters = network.meters;
    if (meters.reachable) {
      return meters.fastestAnswerNs() > ALLOWANCE_NS;
    }
    return (meters.away && answers == firstAnswers)
        || (wasDownloading && !isFast())
        || network.unansweredMs() * 1_000_000 >= ALLOWANCE_NS;
  }

  private boolean isFast() {
    return network.meters.fastestAnswerNs() <= FAST_NS;
  }
}
