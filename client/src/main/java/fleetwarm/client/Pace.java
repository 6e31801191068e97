package fleetwarm.client;

import java.util.Arrays;

/**
 * What is known of the nodes' speeds since downloads began to lag, and so where one that lags goes.
 *
 * <p>A slow node looks just like one that is busy with a herd, until another has been tried. So a
 * download that lags gives one node after another a short trial, until it has met more than a
 * minority. If none of those is faster, all are slow: trials grow longer, and moves rare. Only one
 * node sends at a time, so a move wastes no more than the frame that had begun.
 */
final class Pace {
  /** Another node must have been so many times as fast, or be untried. */
  static final int GAIN = 2;

  private static final int MAX_DOUBLINGS = 3;
  private static final long FIRST_MEMORY_NS = 2_000_000_000L;
  private static final long LAST_MEMORY_NS = 60_000_000_000L;

  /** Whether a node could not go on from the last one's segments, so that a move loses them all. */
  boolean movesStartOver;

  /** How long the downloads since then have waited for bytes. */
  long sinceStartOverNs;

  private final int minority;
  private final double[] bytesPerNs;
  private final long[] knownUntilNs;
  private long memoryNs;
  private int moves;

  Pace(int nodes, long nowNs) {
    minority = nodes / 2;
    bytesPerNs = new double[nodes];
    knownUntilNs = new long[nodes];
    forget(nowNs);
  }

  /** How often the length of a trial has doubled. */
  int doublings() {
    return Math.min(Math.max(0, moves - minority + 1), MAX_DOUBLINGS);
  }

  void remember(int node, double rate, long nowNs) {
    bytesPerNs[node] = rate;
    knownUntilNs[node] = nowNs + memoryNs;
  }

  /** The node to go on with, after one whose rate has just been remembered. */
  int choose(int node, long nowNs) {
    int known = 0;
    for (long untilNs : knownUntilNs) {
      known += untilNs - nowNs > 0 ? 1 : 0;
    }
    double untried = known <= minority || bytesPerNs[node] == 0 ? Double.MAX_VALUE : 0;
    int best = node;
    double bestRate = GAIN * bytesPerNs[node];
    for (int other : Race.inTurn(node, bytesPerNs.length)) {
      double hoped = knownUntilNs[other] - nowNs > 0 ? bytesPerNs[other] : untried;
      if (hoped > bestRate) {
        best = other;
        bestRate = hoped;
      }
    }
    if (best != node) {
      moves++;
      memoryNs = Math.min(memoryNs + memoryNs / 2, LAST_MEMORY_NS);
      remember(best, 0, nowNs); // In case it does not answer.
    }
    return best;
  }

  /** Takes a whole download's rate. One that beat all that lagged shows that not all are slow. */
  void end(double rate, long nowNs) {
    for (int node = 0; node < bytesPerNs.length; node++) {
      if (knownUntilNs[node] - nowNs > 0 && rate <= GAIN * bytesPerNs[node]) {
        return;
      }
    }
    forget(nowNs);
  }

  private void forget(long nowNs) {
    Arrays.fill(knownUntilNs, nowNs);
    memoryNs = FIRST_MEMORY_NS;
    moves = 0;
    movesStartOver = false;
  }
}
