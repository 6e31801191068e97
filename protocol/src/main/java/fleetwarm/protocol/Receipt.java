package fleetwarm.protocol;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * One node's share of a majority: who it is, and what it knows of the others.
 *
 * @param epoch the epoch that the build is in at this node
 * @param incarnations by index, the node's own incarnation and the latest that it knows of each
 *     other member. A member's every start has a higher one, so a receipt can show that another is
 *     from a process that has been replaced, and whose disk may be gone.
 * @param confirmed whether the node has ruled out that its disk is an old one
 */
public record Receipt(Member member, long epoch, List<Long> incarnations, boolean confirmed) {
  /** The latest incarnation of a member that this node knows; 0 for none. */
  public long incarnationOf(int index) {
    return index < incarnations.size() ? incarnations.get(index) : 0;
  }

  static Receipt read(ByteReader in) {
    Member member = Member.read(in);
    long epoch = in.unsigned();
    List<Long> incarnations = new ArrayList<>();
    for (int left = in.below(Byte.MAX_VALUE); left > 0; left--) {
      incarnations.add(in.unsigned());
    }
    return new Receipt(member, epoch, incarnations, Fields.readFlag(in));
  }

  void write(ByteWriter out) {
    member.write(out);
    out.unsigned(epoch).unsigned(incarnations.size());
    for (long incarnation : incarnations) {
      out.unsigned(incarnation);
    }
    Fields.writeFlag(out, confirmed);
  }
}
