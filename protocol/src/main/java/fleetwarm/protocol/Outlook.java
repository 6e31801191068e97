package fleetwarm.protocol;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import java.util.List;

/**
 * What one node would do with a build's code, if that were published now.
 *
 * @param isRevoked whether the build is revoked there, or would be as one of a revoked release
 * @param hasGivenUp whether the cohort has lost so many seeders that no more are chosen
 * @param fullness why the node would have no room for it, or the empty string
 */
public record Outlook(Member member, boolean isRevoked, boolean hasGivenUp, String fullness)
    implements Answer {
  static final int KIND = 50;

  /**
   * Why no majority would save the code, or the empty string. A node of an earlier release gives no
   * outlook, and counts as one with room.
   */
  public static String whyNoRoom(List<NodeStatus> heard, List<Outlook> outlooks) {
    List<Outlook> full = outlooks.stream().filter(each -> !each.fullness.isEmpty()).toList();
    List<Member> members = full.stream().map(Outlook::member).toList();
    long roomy =
        NodeStatus.members(heard, each -> each.ready() && !members.contains(each.member()));
    return full.isEmpty() || roomy >= members.get(0).majority() ? "" : full.get(0).fullness;
  }

  static Outlook read(ByteReader in) {
    return new Outlook(Member.read(in), Fields.readFlag(in), Fields.readFlag(in), in.string());
  }

  @Override
  public void write(ByteWriter out) {
    member.write(out.u8(KIND));
    Fields.writeFlag(out, isRevoked);
    Fields.writeFlag(out, hasGivenUp);
    out.string(fullness);
  }
}
