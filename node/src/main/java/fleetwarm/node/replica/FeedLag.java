package fleetwarm.node.replica;

import java.util.function.LongSupplier;

/** Whether followers have just had to wait long, here or at a peer. Any thread may call it. */
public final class FeedLag {
  /** An entry can meet several such waits on its way, and has 2 s for all. */
  private static final long LATE_MS = 300;

  /** A little more than the time between two messages to a peer. */
  private static final long REMEMBERED_MS = 300;

  private final LongSupplier clockMs;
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

  void noteLatePeer() {
    lateThereUntilMs = clockMs.getAsLong() + REMEMBERED_MS;
  }

  boolean isLateHere() {
    return clockMs.getAsLong() < lateHereUntilMs;
  }

  public boolean isLateAnywhere() {
    return isLateHere() || clockMs.getAsLong() < lateThereUntilMs;
  }
}
