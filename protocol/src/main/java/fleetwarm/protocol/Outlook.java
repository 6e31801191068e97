package fleetwarm.protocol;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;

/**
 * What one node would do with a build's code, if that were published now.
 *
 * @param isRevoked whether the build is revoked there, or would be as one of a revoked release
 * @param fullness why the node would have no room for it, or the empty string
 */
public record Outlook(Member member, boolean isRevoked, String fullness) implements Answer {
  static final int KIND = 50;

  static Outlook read(ByteReader in) {
    return new Outlook(Member.read(in), Fields.readFlag(in), in.string());
  }

  @Override
  public void write(ByteWriter out) {
    member.write(out.u8(KIND));
    Fields.writeFlag(out, isRevoked);
    out.string(fullness);
  }
}
