package fleetwarm.node.replica;

import java.util.function.LongSupplier;

/** Whether followers have just had to wait long, here or at a peer. Any thread may call it. */
public final class FeedLag {
  /** An entry can meet several such waits on its way, and has 2 s for all. */
  private static final long LATE_MS = 300;

  /** A little more than the time between two messages to a peer. */
  private static final long REMEMBERED_MS = 300;

  /** So long after slower publishes have last failed to help, the peers are not told. */
  private static final long UNTOLD_MS = 60_000;

  /** A publisher that was refused is back within so long. */
  private static final long HELD_MS = 2_000;

  /** The quickest round between the peers is remembered for once to twice so long. */
  private static final long QUICKEST_MS = 30_000;

  /** A wait for the peers takes up to so many: a round is under way, and a pull follows its own. */
  private static final int ROUNDS = 4;

  private final LongSupplier clockMs;
  private long quickestRoundMs = Long.MAX_VALUE;
  private long earlierQuickestMs = Long.MAX_VALUE;
  private long quickestUntilMs = Long.MIN_VALUE;
  private volatile long heldUntilMs = Long.MIN_VALUE;
  private volatile long untoldUntilMs = Long.MIN_VALUE;
  private volatile long lateHereUntilMs = Long.MIN_VALUE;
  private volatile long lateThereUntilMs = Long.MIN_VALUE;

  public FeedLag(LongSupplier clockMs) {
    this.clockMs = clockMs;
  }

  /** Notes that a poll has been waiting since then for a step of this node's work. */
  public void noteWait(long sinceMs) {
    long nowMs = clockMs.getAsLong();
    if (nowMs - sinceMs >= LATE_MS) {
      lateHereUntilMs = nowMs + REMEMBERED_MS;
    }
  }

  /** The same for a wait for the peers. What their links take is no sign of load. */
  public synchronized void noteWaitForPeers(long sinceMs) {
    long nowMs = clockMs.getAsLong();
    if (nowMs >= quickestUntilMs) {
      earlierQuickestMs = quickestRoundMs;
      quickestRoundMs = Long.MAX_VALUE;
      quickestUntilMs = nowMs + QUICKEST_MS;
    }
    quickestRoundMs = Math.min(quickestRoundMs, nowMs - sinceMs);
    noteWait(sinceMs + ROUNDS * Math.min(quickestRoundMs, earlierQuickestMs));
  }

  /** Notes that a publish has been held back since then. */
  public void noteHeldPublish(long sinceMs) {
    long nowMs = clockMs.getAsLong();
    if (nowMs - sinceMs >= LATE_MS) {
      heldUntilMs = nowMs + HELD_MS;
    }
  }

  /** Whether no feed is late and no publish held back, so a build that gains nothing is quiet. */
  public boolean isCalm() {
    return !isLateAnywhere() && clockMs.getAsLong() >= heldUntilMs;
  }

  void noteLatePeer() {
    lateThereUntilMs = clockMs.getAsLong() + REMEMBERED_MS;
  }

  /**
   * Notes that publishes have long been slowed. A node that is still late is then slow for another
   * reason, and must not hold up a sound majority.
   */
  public void noteLongSlowdown() {
    if (isLateHere()) {
      untoldUntilMs = clockMs.getAsLong() + UNTOLD_MS;
    }
  }

  boolean shouldTellPeers() {
    return isLateHere() && clockMs.getAsLong() >= untoldUntilMs;
  }

  private boolean isLateHere() {
    return clockMs.getAsLong() < lateHereUntilMs;
  }

  public boolean isLateAnywhere() {
    return isLateHere() || clockMs.getAsLong() < lateThereUntilMs;
  }
}
