package fleetwarm.protocol;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * Each instance of one build that is connected to a node, or has only just hung up. Unlike the
 * counts of a {@link Census}, the rolls of several nodes may have the same instance.
 *
 * @param isRevoked whether this node keeps the build's code from its followers
 * @param isWhole false if an instance that is in touch with this node may be missing
 */
public record Roll(Member member, boolean isRevoked, boolean isWhole, List<Instance> instances)
    implements Answer {
  /** An instance that runs and can reach a node asks again within this time. */
  public static final int RETURN_MS = 3_000;

  static final int KIND = 13;

  /**
   * What an instance said in its last poll.
   *
   * @param id the same at every node
   * @param silentMs how long ago that was
   */
  public record Instance(long id, String state, long silentMs, boolean isConnected) {}

  static Roll read(ByteReader in) {
    Roll roll =
        new Roll(Member.read(in), Fields.readFlag(in), Fields.readFlag(in), new ArrayList<>());
    for (int left = in.count(); left > 0; left--) {
      roll.instances.add(
          new Instance(in.unsigned(), Phrase.of(in.string()), in.natural(), Fields.readFlag(in)));
    }
    return roll;
  }

  @Override
  public void write(ByteWriter out) {
    member.write(out.u8(KIND));
    Fields.writeFlag(out, isRevoked);
    Fields.writeFlag(out, isWhole);
    out.unsigned(instances.size());
    for (Instance each : instances) {
      out.unsigned(each.id()).string(each.state()).unsigned(each.silentMs());
      Fields.writeFlag(out, each.isConnected());
    }
  }
}
