package fleetwarm.node.replica;

import fleetwarm.node.store.BuildId;

/**
 * A node's score in the race between the two outcomes of an overdue retire. Both counts only grow.
 * Nothing binds at 0:0, the race opens at 1:1, and a lead of two wins it. See {@link Runoffs}.
 *
 * @param drop the count for ending the build's epoch
 * @param keep the count for the attempt's failure
 * @param vouches whether the node has voted, and knows that its member has helped to save nothing
 *     of the build since it held it
 */
public record Runoff(BuildId build, long attempt, long drop, long keep, boolean vouches) {
  static Runoff unopened(Stake vote) {
    return new Runoff(vote.build(), vote.attempt(), 0, 0, false);
  }

  Stake vote() {
    return new Stake(build, attempt, true, false);
  }

  boolean isOpen() {
    return drop > 0;
  }

  boolean hasScoreOf(Runoff other) {
    return attempt == other.attempt && drop == other.drop && keep == other.keep;
  }

  Runoff atLeast(long leastDrop, long leastKeep) {
    return new Runoff(build, attempt, Math.max(drop, leastDrop), Math.max(keep, leastKeep), false);
  }

  Runoff vouching(boolean does) {
    return new Runoff(build, attempt, drop, keep, does);
  }
}
