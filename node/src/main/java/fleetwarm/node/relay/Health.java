package fleetwarm.node.relay;

/**
 * What a relay thinks of one node. It counts ticks and no time, so a relay that is short of CPU
 * blames no node.
 */
final class Health {
  static final int TICK_MS = 25;

  /**
   * A node lags if it has requests, and sends less than this in that time and three round trips.
   */
  private static final long HEADWAY_BYTES = 100_000;

  private static final int HEADWAY_MS = 125;
  private static final int SHUN_MS = 10_000;

  /** A full link lengthens a round trip for a while, but makes no node far. */
  private static final int ROUND_TRIP_GROWTH_MS = 5;

  /** A longer round trip is a fault, and no distance. */
  private static final int FARTHEST_MS = 200;

  private static final int UNKNOWN_MS = 1_000;

  private boolean isUp;
  private long roundTripMs = UNKNOWN_MS;
  private long bytesAtHeadway;
  private int waitedMs;
  private int shunnedMs;

  void answeredAProbeIn(long ms) {
    isUp = true;
    roundTripMs = Math.min(ms, roundTripMs + ROUND_TRIP_GROWTH_MS);
  }

  void failed() {
    isUp = false;
  }

  /** Call for a request that finds the node idle. */
  void startWaiting(long receivedBytes) {
    bytesAtHeadway = receivedBytes;
    waitedMs = 0;
  }

  /** Returns whether the node lags. */
  boolean tick(boolean hasRequests, long receivedBytes) {
    shunnedMs = Math.max(0, shunnedMs - TICK_MS);
    waitedMs += TICK_MS;
    if (!hasRequests || receivedBytes - bytesAtHeadway >= HEADWAY_BYTES) {
      startWaiting(receivedBytes);
    }
    return waitedMs >= HEADWAY_MS + (isUp ? 3 * Math.min(roundTripMs, FARTHEST_MS) : 0);
  }

  void shun(boolean isShunned) {
    shunnedMs = isShunned ? SHUN_MS : 0;
  }

  boolean isShunned() {
    return shunnedMs > 0;
  }

  boolean isGood() {
    return isUp && !isShunned();
  }

  long roundTripMs() {
    return roundTripMs;
  }
}
