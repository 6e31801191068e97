package fleetwarm.client;

/**
 * Decides when to read past a relay that works, but slowly. A relay with a thin link looks just
 * like one whose nodes are busy with a herd, until the node has been tried. So one segment is taken
 * from the node, and more follow for as long as the node is much faster. It belongs to one thread.
 */
final class Shortcut {
  /** How far a relay may at first fall behind the node. Each return to the relay doubles it. */
  private static final long FIRST_ALLOWANCE_NS = 100_000_000;

  private static final long LAST_ALLOWANCE_NS = 1_600_000_000;
  private static final long LEAST_TRIAL_NS = 75_000_000;

  /** The node must be so many times as fast, as a relay's download serves a whole host. */
  private static final int GAIN = 2;

  /** An untried node is taken to give 1 Gbit/s. */
  private static final long NS_PER_BYTE = 8;

  private long allowanceNs = FIRST_ALLOWANCE_NS;
  private long nodeNsPerSegment;

  // Since it last returned to the relay.
  private long behindNs;
  private long waitedNs;
  private int segments;
  private long leadNs;

  void waitedForTheRelay(long ns) {
    behindNs += ns;
    waitedNs += ns;
  }

  void cameFromTheRelay(long bytes) {
    segments++;
    behindNs = Math.max(0, behindNs - Math.max(nodeNsPerSegment, NS_PER_BYTE * bytes));
    if (behindNs == 0) {
      startAnew(); // A quick beginning must not hide a slow end.
    }
  }

  /** Whether the next segment should come from the node. */
  boolean isDue(long roundTripNs) {
    return isAhead() || behindNs >= allowanceNs + roundTripNs;
  }

  /** Whether the node has proved faster. */
  boolean isAhead() {
    return leadNs > 0;
  }

  /** How long the node may take for that segment. */
  long limitNs(long roundTripNs) {
    return Math.max(LEAST_TRIAL_NS, leadNs + parNs()) + 2 * roundTripNs;
  }

  /** Takes the result of asking the node for a segment. */
  void askedTheNode(long tookNs, boolean hasCome) {
    leadNs = hasCome ? Math.min(FIRST_ALLOWANCE_NS, leadNs + parNs() - tookNs) : 0;
    if (!isAhead()) {
      nodeNsPerSegment = tookNs / GAIN; // One timing may be too long, and only a trial corrects it.
      allowanceNs = Math.min(2 * allowanceNs, LAST_ALLOWANCE_NS);
      startAnew();
    }
  }

  private long parNs() {
    return waitedNs / (segments + 1) / GAIN;
  }

  private void startAnew() {
    behindNs = 0;
    waitedNs = 0;
    segments = 0;
    leadNs = 0;
  }
}
