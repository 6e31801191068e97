package fleetwarm.node.replica;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.node.store.BuildId;

/**
 * A node's part in an attempt to retire a build. While it has one, it acknowledges no publish of
 * that build.
 *
 * @param isVote whether it is a vote, and not just a hold that may become one
 */
public record Stake(BuildId build, long attempt, boolean isVote) {
  Stake asVote() {
    return new Stake(build, attempt, true);
  }

  Stake asHold() {
    return new Stake(build, attempt, false);
  }

  static Stake read(ByteReader in) {
    return new Stake(BuildId.read(in), in.unsigned(), in.u8() != 0);
  }

  void write(ByteWriter out) {
    build.write(out);
    out.unsigned(attempt).u8(isVote ? 1 : 0);
  }
}
