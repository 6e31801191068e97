package fleetwarm.client;

import fleetwarm.protocol.Heartbeat;

/**
 * How far the heartbeats of one poll have fallen behind their steady rate. Where a link's queue
 * fills, each gap is short enough, and yet they vouch for an ever earlier time.
 */
final class HeartbeatLag {
  /** The jitter of a sound node. */
  private static final int ALLOWED_MS = 300;

  /** The nodes of earlier releases count their beats, and so run a little slow. */
  private static final int DRIFT_MS = 10;

  private long lagMs;

  void noteGap(long ms) {
    lagMs = Math.max(0, lagMs + ms - Heartbeat.INTERVAL_MS - DRIFT_MS);
  }

  /** So much sooner the next one is overdue. */
  long excessMs() {
    return Math.max(0, lagMs - ALLOWED_MS);
  }
}
