package fleetwarm.client;

import java.util.Arrays;

/**
 * Decides when a download leaves a node that answers, but slowly. It times only the waiting for
 * bytes, so a client that is short of CPU blames no node. It belongs to the follower's thread.
 */
final class Pace {
  /** A node is judged after so much waiting, and after some round trips: TCP starts slowly. */
  private static final int TRIAL_MS = 400;

  private static final int TRIAL_ANSWERS = 4;

  /** Another node must have been so many times as fast, or be untried. */
  private static final int GAIN = 2;

  private static final int FIRST_MEMORY_MS = 2_000;
  private static final int LAST_MEMORY_MS = 60_000;

  private final long[] bytesPerS;
  private final long[] knownUntilNs;
  private int memoryMs = FIRST_MEMORY_MS;
  private long trialNs;
  private long waitedNs;
  private long bytes;

  Pace(int nodes) {
    bytesPerS = new long[nodes];
    knownUntilNs = new long[nodes];
    Arrays.fill(knownUntilNs, System.nanoTime());
  }

  /** Begins a download whose answer took so long to start. */
  void begin(long answerMs) {
    trialNs = Math.max(TRIAL_MS, TRIAL_ANSWERS * answerMs) * 1_000_000;
    waitedNs = 0;
    bytes = 0;
  }

  /** Takes one segment's size and wait, and returns the node to go on with. */
  int next(int node, int segmentBytes, long segmentWaitNs) {
    bytes += segmentBytes;
    waitedNs += segmentWaitNs;
    if (waitedNs < trialNs) {
      return node;
    }
    long own = bytes * 1_000_000_000 / waitedNs;
    waitedNs = 0;
    bytes = 0;
    remember(node, own);
    int best = node;
    long bestBytesPerS = GAIN * own;
    for (int step = 1; step < bytesPerS.length; step++) {
      int other = (node + step) % bytesPerS.length;
      long hoped = Clock.msUntil(knownUntilNs[other]) > 0 ? bytesPerS[other] : Long.MAX_VALUE;
      if (hoped > bestBytesPerS) {
        best = other;
        bestBytesPerS = hoped;
      }
    }
    if (best != node) {
      remember(best, 0); // In case it does not answer.
      // When all are slow, as in a herd, moving gains nothing and must become rare.
      memoryMs = Math.min(memoryMs + memoryMs / 2, LAST_MEMORY_MS);
    }
    return best;
  }

  private void remember(int node, long measured) {
    bytesPerS[node] = measured;
    knownUntilNs[node] = Clock.after(memoryMs);
  }
}
