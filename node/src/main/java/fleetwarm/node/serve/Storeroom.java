package fleetwarm.node.serve;

import fleetwarm.node.replica.Quotas;
import fleetwarm.node.store.Holding;
import java.util.concurrent.Semaphore;

/** The memory and the disk that all channels share. Any thread may use it. */
public final class Storeroom {
  private static final int LARGE_PRESSES = 4;

  final Quotas quotas;
  final Budgets budgets;
  final Spool spool;
  final Tables tables;

  /** A press that takes more than one slice needs a permit, since it holds its plan meanwhile. */
  final Semaphore pressPermits = new Semaphore(LARGE_PRESSES);

  public Storeroom(Quotas quotas, Budgets budgets, Spool spool) {
    this.quotas = quotas;
    this.budgets = budgets;
    this.spool = spool;
    tables = new Tables(budgets);
  }

  boolean isLarge(Holding build) {
    return build.bytes() > budgets.sliceBytes();
  }

  /** Half of the permits are kept for packs that somebody is waiting for. */
  boolean hasRoomForUnasked(Holding build) {
    return (!isLarge(build) || pressPermits.availablePermits() > LARGE_PRESSES / 2)
        && spool.hasRoom(/* forPack= */ true);
  }
}
