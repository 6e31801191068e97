package fleetwarm.hotspot.claims;

import fleetwarm.claims.Verdict;
import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.names.Name;
import fleetwarm.hotspot.names.World;
import fleetwarm.protocol.Hash;

/** A constant is a string with this text. C2 copies from strings without recording it. */
public final class SameText extends NameClaim {
  private final ClaimedDigest digest;

  public SameText(Name string, Hash digest) {
    this(string, new ClaimedDigest(digest));
  }

  SameText(Name string, ClaimedDigest digest) {
    super(string);
    this.digest = digest;
  }

  public static Hash digestOf(String text) {
    return Hash.of(new ByteWriter().string(text).toByteArray());
  }

  @Override
  Verdict judge(World world, Object found) {
    return settled(found instanceof String text && digest.is(digestOf(text)));
  }

  @Override
  String objection(World world, Object found) {
    return "it has another text";
  }

  @Override
  protected void write(ByteWriter out) {
    digest.writeTo(subject.writeTo(out.u8(JvmClaims.SAME_TEXT)));
  }

  @Override
  public String describe() {
    return subject + " has the text " + digest;
  }
}
