package fleetwarm.node.serve;

import fleetwarm.node.replica.Quotas;
import fleetwarm.node.store.Holding;

/** The memory and the disk that all channels share. Any thread may use it. */
public final class Resources {
  private static final long LONG_WAIT_MS = 100;

  private static final long CONGESTED_MS = 3_000;

  public final Steps steps = new Steps();
  final Quotas quotas;
  final Budgets budgets;
  final Spool spool;
  final Tables tables;
  final Permits permits;
  final Presses presses = new Presses();

  private volatile long congestedUntilMs = Long.MIN_VALUE;

  public Resources(Quotas quotas, Budgets budgets, Spool spool) {
    this.quotas = quotas;
    this.budgets = budgets;
    this.spool = spool;
    tables = new Tables(budgets);
    permits = new Permits(spool);
  }

  /** Whether its pack takes more than one slice, and so needs a permit. */
  boolean isLarge(Holding build) {
    return build.bytes() > budgets.sliceBytes();
  }

  /** Notes how long a channel that gains much has waited for its turn. */
  void noteWait(long sinceMs, long nowMs) {
    if (nowMs - sinceMs >= LONG_WAIT_MS) {
      congestedUntilMs = nowMs + CONGESTED_MS;
    }
  }

  /** Whether feeds have lately queued for want of cores. */
  boolean isCongested(long nowMs) {
    return nowMs < congestedUntilMs;
  }

  boolean hasRoomForUnasked(Holding build, long nowMs) {
    return !isCongested(nowMs)
        && !presses.areAwaited()
        && (!isLarge(build) || permits.areSpare())
        && spool.hasRoom(Spool.Use.LARGE_PACK)
        && spool.surplusFiles() < 0;
  }
}
