package fleetwarm.client;

import fleetwarm.codec.HeapMemory;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Catalog;

/**
 * What a client keeps for its instance. It is there from the first moment, before the key is read
 * or the build is hashed, and all of it has a bound. Any thread may touch it.
 */
final class SharedState {
  private static final long MAX_BUDGET_BYTES = 64 << 20;

  /** Of the catalog. */
  final long budgetBytes;

  /** Whether the receiver is a {@link CopyingReceiver}. */
  final boolean lends;

  /** See {@link CopyingReceiver#formerId}. */
  final long formerId;

  final Meters meters;
  final Catalog catalog;
  final Warmth warmth;
  final Borrowed borrowed = new Borrowed();
  final Outbox outbox;
  final Reports reports;
  final Announcer announcer;
  final Inbox inbox;
  final Audit audit;

  SharedState(Receiver receiver, long budgetBytes) {
    this(receiver, budgetBytes, new Meters());
  }

  SharedState(Receiver receiver, long budgetBytes, Meters meters) {
    this.meters = meters;
    warmth = new Warmth(meters);
    long publisherId = Chance.RANDOM.nextLong();
    if (receiver instanceof CopyingReceiver copying) {
      long least = copying.memory() instanceof HeapMemory ? budgetBytes : 0;
      this.budgetBytes = Math.max(least, Math.min(copying.budgetBytes(), MAX_BUDGET_BYTES));
      catalog = new Catalog(copying.memory());
    } else {
      this.budgetBytes = budgetBytes;
      catalog = new Catalog();
    }
    formerId = receiver instanceof CopyingReceiver copying ? copying.formerId() : 0;
    lends = receiver instanceof CopyingReceiver;
    outbox = new Outbox(meters, publisherId, budgetBytes);
    reports = new Reports();
    announcer = new Announcer();
    audit = new Audit(announcer);
    inbox = new Inbox(receiver, publisherId, meters, announcer);
  }

  /** Takes what an answer to a poll says of a revocation. */
  void hear(Answer.Segments head) {
    if (head.isRevoked() && !inbox.isRevoked()) {
      warmth.awaitDrop();
      inbox.revoke();
      outbox.refuseAll("the build is revoked");
    }
  }

  /** An eighth of the heap. */
  static long standardBudget() {
    return Math.min(Runtime.getRuntime().maxMemory() / 8, MAX_BUDGET_BYTES);
  }

  /**
   * What others publish may fill only so much of the catalog. The rest is for what is asked for.
   */
  long feedBudgetBytes() {
    return budgetBytes / 4 * 3;
  }
}
