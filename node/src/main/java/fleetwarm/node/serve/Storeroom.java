package fleetwarm.node.serve;

import fleetwarm.node.replica.Quotas;
import fleetwarm.node.store.Holding;

/** The memory and the disk that all channels share. Any thread may use it. */
public final class Storeroom {
  final Quotas quotas;
  final Budgets budgets;
  final Spool spool;
  final Tables tables;
  final Permits permits;

  public Storeroom(Quotas quotas, Budgets budgets, Spool spool) {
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

  boolean hasRoomForUnasked(Holding build) {
    return (!isLarge(build) || permits.areSpare()) && spool.hasRoom(/* forPack= */ true);
  }
}
