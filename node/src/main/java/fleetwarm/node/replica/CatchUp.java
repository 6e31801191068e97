package fleetwarm.node.replica;

import fleetwarm.node.store.Store;

/**
 * Takes a node from its start to ready. Every start sits out the quarantine, not only one that is
 * known to have lost data: an old disk can look whole. For the same reason it hears out every peer
 * that answers, and does not stop at a majority.
 */
final class CatchUp {
  private static final long NO_TICKET = 0;

  private final Self self;
  private final Store store;
  private final Rounds rounds;
  private final Host host;
  private final Formation formation;
  private final boolean acceptLoss;
  private final long quarantineEndMs;
  private long ticket = NO_TICKET;
  private boolean hasPulled;

  CatchUp(Self self, Store store, Rounds rounds, Host host, Policy policy) {
    this.self = self;
    this.store = store;
    this.rounds = rounds;
    this.host = host;
    acceptLoss = policy.acceptLoss();
    formation = new Formation(self, rounds.peers(), host, acceptLoss);
    quarantineEndMs = host.nowMs() + policy.quarantineMs();
  }

  void advance() {
    if (!self.isSettled()) {
      return;
    }
    if (!self.identity().isFormed()) {
      formation.advance();
    } else if (ticket == NO_TICKET) {
      sitOutQuarantine();
    } else if (rounds.allTried(ticket)) {
      verify();
      becomeReady();
    }
  }

  private void sitOutQuarantine() {
    if (formation.isNewCluster() || host.nowMs() >= quarantineEndMs) {
      ticket = rounds.drawTicket();
    }
  }

  /** Rounds from a majority of the others make good any loss, whether it was noticed or not. */
  private void verify() {
    Identity identity = self.identity();
    boolean inDoubt = identity.lostData() || identity.runs().unverified() > 0;
    boolean restored =
        rounds.witnesses(ticket) >= self.members().majority()
            || (acceptLoss && rounds.allDrained(ticket));
    // A copy may well be whole, as when all folders were moved, so hearing everyone will do.
    if (self.isCopy() && (restored || rounds.allDrained(ticket))) {
      self.adoptCopy();
    }
    if (inDoubt && restored) {
      self.change(identity.withLostData(false).withRuns(identity.runs().verified()));
    }
  }

  private void becomeReady() {
    if (!hasPulled
        && !self.identity().lostData()
        && rounds.witnesses(ticket) + 1 >= self.members().majority()) {
      hasPulled = true;
      store.whenDurable(self::markCaughtUp);
    }
  }
}
