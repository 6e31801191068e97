package fleetwarm.node.replica;

/** Tries a read of its own all the time, so that a node is ready only while reads succeed. */
final class Pulse {
  private static final long INTERVAL_MS = 500;

  /** Heartbeats ask for rounds at the same interval, and may be a beat late. */
  private static final long GRACE_MS = 100;

  /** One failure may be a hiccup, and readiness should not flap. */
  private static final int FAILURES_IN_A_ROW = 2;

  private final Barriers barriers;
  private final Host host;
  private long dueMs;
  private int failures;
  private int partials;

  Pulse(Barriers barriers, Host host) {
    this.barriers = barriers;
    this.host = host;
    dueMs = host.nowMs();
  }

  void tick(boolean serves) {
    if (!serves) {
      failures = 0;
      partials = 0;
    } else {
      tryIfDue(host.nowMs());
    }
  }

  /** Call it when another read asks for rounds. A try that is nearly due then shares them. */
  void joinARead() {
    tryIfDue(host.nowMs() + 2 * GRACE_MS);
  }

  private void tryIfDue(long byMs) {
    if (byMs >= dueMs) {
      dueMs = Long.MAX_VALUE;
      barriers.add(this::onOutcome);
    }
  }

  private void onOutcome(Barriers.Outcome outcome) {
    boolean failed = outcome == Barriers.Outcome.CUT_OFF;
    failures = failed ? failures + 1 : 0;
    partials = outcome == Barriers.Outcome.UNCONFIRMED ? partials + 1 : 0;
    dueMs = host.nowMs() + (failed ? 0 : INTERVAL_MS + GRACE_MS);
  }

  /** Whether its reads end, but without a confirmed majority. */
  boolean isUnsure() {
    return partials >= FAILURES_IN_A_ROW;
  }

  boolean isCutOff() {
    return failures >= FAILURES_IN_A_ROW;
  }
}
