package fleetwarm.client;

import java.util.Arrays;

/**
 * Decides when a download leaves a node that has begun to answer, but is slow or has stalled. It
 * times only the waiting for bytes, so a client that is short of CPU blames no node.
 *
 * <p>A slow node looks just like one that is busy with a herd, until another has been tried. So a
 * download that lags gives one node after another a short trial, until it has met more than a
 * minority. If none of those is faster, all are slow: trials grow longer, and moves rare. Only one
 * node sends at a time, so a move wastes no more than the frame that had begun. It belongs to one
 * thread.
 */
final class Pace {
  /** A trial is two ticks of waiting. The first does not count: it has a burst, or a slow start. */
  private static final long TICK_NS = 100_000_000;

  private static final long STALL_NS = 3_000_000_000L;
  private static final int TICK_ROUND_TRIPS = 4;
  private static final int MAX_DOUBLINGS = 3;

  /** Another node must have been so many times as fast, or be untried. */
  private static final int GAIN = 2;

  private static final int FIRST_MEMORY_MS = 2_000;
  private static final int LAST_MEMORY_MS = 60_000;
  private static final double UNKNOWN = -1;

  // What is known since downloads began to lag.
  private final int minority;
  private final double[] bytesPerNs;
  private final long[] knownUntilNs;
  private int memoryMs = FIRST_MEMORY_MS;
  private int moves;
  private boolean movesStartOver;
  private long sinceStartOverNs;

  // Of the present download.
  private int node;
  private long leastTickNs;
  private long mostTickNs;
  private long tickNs;
  private long tickBytes;
  private long tickWaitedNs;
  private long bytes;
  private long waitedNs;
  private double rate;

  Pace(int nodes) {
    minority = nodes / 2;
    bytesPerNs = new double[nodes];
    knownUntilNs = new long[nodes];
    forget();
  }

  /** Begins a download from a node. */
  void begin(int from, long roundTripNs) {
    node = from;
    int doublings = Math.min(Math.max(0, moves - minority + 1), MAX_DOUBLINGS);
    leastTickNs = Math.max(TICK_NS << doublings, TICK_ROUND_TRIPS * roundTripNs);
    mostTickNs = leastTickNs;
    tickNs = leastTickNs;
    tickBytes = 0;
    tickWaitedNs = 0;
    bytes = 0;
    waitedNs = 0;
    rate = UNKNOWN;
  }

  /**
   * Gives the present download a longer trial. Busy nodes send in fits, and a move means waiting
   * for another answer, and adding to the queue for those.
   */
  void expectBusyNodes(long answerNs) {
    leastTickNs = Math.max(leastTickNs, 2 * TICK_NS);
    mostTickNs = Math.max(leastTickNs, 2 * answerNs);
    tickNs = mostTickNs;
  }

  /**
   * Takes how long an answer needs now. If that is far less, the first has waited for an outage.
   */
  void noteAnswer(long answerNs) {
    tickNs = 4 * answerNs < mostTickNs ? Math.max(leastTickNs, answerNs / 2) : mostTickNs;
  }

  /** How long to wait for bytes before asking {@link #next} again. */
  long tickLeftNs() {
    long leftNs = presentTickNs() - tickWaitedNs;
    return leftNs > 0 ? Math.min(leftNs, TICK_NS) : TICK_NS;
  }

  /** The first stays short in a long trial, so that the rate is known if that ends early. */
  private long presentTickNs() {
    if (waitedNs == tickWaitedNs) {
      return leastTickNs;
    }
    return rate == UNKNOWN ? 2 * tickNs - leastTickNs : tickNs;
  }

  /**
   * Whether a node has failed that has sent nothing for so long, even if no other promises more.
   */
  boolean isStalled(long quietNs) {
    return quietNs >= Math.max(STALL_NS, tickNs);
  }

  /** Takes what one wait has brought. */
  void add(long moreBytes, long moreNs) {
    bytes += moreBytes;
    waitedNs += moreNs;
    sinceStartOverNs += moreNs;
    tickBytes += moreBytes;
    tickWaitedNs += moreNs;
    if (tickWaitedNs >= presentTickNs()) {
      rate = waitedNs > tickWaitedNs ? (double) tickBytes / tickWaitedNs : UNKNOWN;
      tickBytes = 0;
      tickWaitedNs = 0;
    }
  }

  /** Notes that a node could not go on from the last one's segments, so a move loses them all. */
  void startedOver() {
    movesStartOver = true;
    sinceStartOverNs = waitedNs;
  }

  /** Returns the node to go on with, given the present frame and the whole response. */
  int next(int frameLeft, long frameSpentNs, long bodyLeft) {
    if (rate == UNKNOWN || comesWithin(bodyLeft, tickNs)) {
      return node;
    }
    remember(node, rate);
    boolean losesTooMuch =
        comesWithin(frameLeft, frameSpentNs)
            || (movesStartOver && comesWithin(bodyLeft, GAIN * sinceStartOverNs));
    int best = losesTooMuch ? node : fastest();
    if (best != node) {
      moves++;
      memoryMs = Math.min(memoryMs + memoryMs / 2, LAST_MEMORY_MS);
      remember(best, 0); // In case it does not answer.
    }
    return best;
  }

  /** Ends a whole download. One that beat all that lagged shows that not all nodes are slow. */
  void end() {
    double least = (double) bytes / Math.max(waitedNs, TICK_NS);
    for (int other = 0; other < bytesPerNs.length; other++) {
      if (isKnown(other) && least <= GAIN * bytesPerNs[other]) {
        return;
      }
    }
    forget();
  }

  private boolean comesWithin(long someBytes, long ns) {
    return someBytes <= rate * ns;
  }

  private int fastest() {
    double untried = known() <= minority || rate == 0 ? Double.MAX_VALUE : 0;
    int best = node;
    double bestRate = GAIN * rate;
    for (int step = 1; step < bytesPerNs.length; step++) {
      int other = (node + step) % bytesPerNs.length;
      double hoped = isKnown(other) ? bytesPerNs[other] : untried;
      if (hoped > bestRate) {
        best = other;
        bestRate = hoped;
      }
    }
    return best;
  }

  private int known() {
    int known = 0;
    for (int other = 0; other < bytesPerNs.length; other++) {
      known += isKnown(other) ? 1 : 0;
    }
    return known;
  }

  private boolean isKnown(int other) {
    return Clock.msUntil(knownUntilNs[other]) > 0;
  }

  private void remember(int other, double measured) {
    bytesPerNs[other] = measured;
    knownUntilNs[other] = Clock.after(memoryMs);
  }

  private void forget() {
    Arrays.fill(knownUntilNs, System.nanoTime());
    memoryMs = FIRST_MEMORY_MS;
    moves = 0;
    movesStartOver = false;
  }
}
