package fleetwarm.node.replica;

import fleetwarm.node.store.BuildId;
import fleetwarm.protocol.Epochs;

/**
 * A node's part in an attempt to retire a build. While it has one, it acknowledges no publish of
 * that build.
 *
 * @param isVote whether it is a vote, and not just a hold that may become one
 * @param isPurge only in a stake that an earlier release took, whose vote may still be counted
 */
public record Stake(BuildId build, long attempt, boolean isVote, boolean isPurge) {
  Stake asVote() {
    return new Stake(build, attempt, true, isPurge);
  }

  Stake asHold() {
    return new Stake(build, attempt, false, isPurge);
  }

  /** What the build becomes once all have voted. */
  BuildId next() {
    long epoch = isPurge ? Epochs.afterAPurge(build.epoch()) : build.epoch() + 1;
    return new BuildId(build.fingerprint(), epoch);
  }
}
