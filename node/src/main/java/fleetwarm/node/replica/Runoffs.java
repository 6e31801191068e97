package fleetwarm.node.replica;

import fleetwarm.node.store.Store;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Lets any confirmed majority settle a retire whose votes a missing member has left open. That
 * member may have counted all votes and dropped the build, or may have no vote and saved on.
 *
 * <p>The outcomes race, each with a count that only grows. Every node takes over the highest counts
 * that it hears, and acknowledges no publish of the build until the race is over. A score is
 * <em>shared</em> once a majority has had just that, by the rules for the receipts of a publish.
 * Two majorities have a member in common, so of two shared scores one is at least the other.
 *
 * <p>A node that sees a shared score adds one to the leader. If that leads by two, it has won:
 * whoever acts on an earlier score can close the gap by one at most, and later ones have the same
 * leader. No step waits for a particular node, and the clock only says when to begin.
 *
 * <p>An outcome leaves 1:1 only if it is safe. To drop the build, a majority must vouch for it at
 * that score, so nothing has been saved since the holds, and nothing will be. To keep it, a
 * confirmed member must have no stake, so nobody can count all votes. Both outcomes are stored in
 * the log, which outlasts lost and old disks.
 */
final class Runoffs {
  private static final int START = 1;

  private final Self self;
  private final Stakes stakes;
  private final Store store;
  private final Rounds rounds;
  private final BallotBox box;

  Runoffs(Self self, Store store, Rounds rounds, BallotBox box) {
    this.self = self;
    this.store = store;
    this.rounds = rounds;
    this.box = box;
    stakes = self.stakes();
  }

  /** Call before the same word can confirm the node. */
  void hear(Greeting peer) {
    peer.interests().runoffs().stream()
        .filter(runoff -> runoff.isOpen() && !isOver(runoff))
        .forEach(stakes::raise);
  }

  /** Earlier releases vouch for nothing, so no race opens that would need them. */
  void open(Stake vote) {
    if (isSaidByAMajority(word -> vouches(word, vote))) {
      stakes.raise(Runoff.unopened(vote).atLeast(START, START));
    }
  }

  static boolean vouches(Greeting word, Stake vote) {
    return word.interests().runoffs().stream()
        .anyMatch(runoff -> runoff.vouches() && runoff.vote().equals(vote));
  }

  /** Whether some member is known to have had no stake, so that not all can have voted. */
  boolean showFailureOf(Stake vote) {
    Runoff runoff = stakes.runoffOf(vote.attempt());
    return (runoff != null && runoff.keep() > START) || box.hasSpared(vote.attempt());
  }

  void advance() {
    for (Runoff own : stakes.runoffs()) {
      if (!isOver(own) && self.standing() == Standing.READY) {
        run(own);
      }
      if (isOver(own)) {
        stakes.close(own);
      }
    }
  }

  private void run(Runoff own) {
    if (own.drop() > START || own.keep() > START) {
      if (isShared(own, any -> true)) {
        favourTheLeader(own);
      }
    } else if (stakes.of(own.attempt()) == null) {
      stakes.raise(own.atLeast(START, START + 1));
    } else if (isShared(own, Runoff::vouches)) {
      stakes.raise(own.atLeast(START + 1, START));
    }
  }

  private void favourTheLeader(Runoff shared) {
    long lead = shared.drop() - shared.keep();
    if (lead >= 2) {
      store.raiseEpoch(shared.vote().next());
    } else if (lead <= -2) {
      box.spare(shared.attempt());
    } else if (lead > 0) {
      stakes.raise(shared.atLeast(shared.drop() + 1, 0));
    } else {
      stakes.raise(shared.atLeast(0, shared.keep() + 1));
    }
  }

  private boolean isOver(Runoff runoff) {
    long epoch = store.build(runoff.build().fingerprint()).id().epoch();
    return epoch > runoff.build().epoch() || box.hasSpared(runoff.attempt());
  }

  private boolean isShared(Runoff score, Predicate<Runoff> counts) {
    return isSaidByAMajority(
        word -> word.interests().runoffs().stream().filter(counts).anyMatch(score::hasScoreOf));
  }

  private boolean isSaidByAMajority(Predicate<Greeting> says) {
    return Stream.concat(Stream.of(self.greeting(List.of())), rounds.inTouch())
            .filter(word -> word.standing() == Standing.READY)
            .filter(word -> !self.register().isOutdated(word))
            .filter(says)
            .count()
        >= self.members().majority();
  }
}
