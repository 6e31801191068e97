package fleetwarm.hotspot.claims;

import fleetwarm.claims.Verdict;
import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.names.Name;
import fleetwarm.hotspot.names.World;
import fleetwarm.hotspot.vm.Digest;

/** A constant is a string with this text. C2 copies from strings without recording it. */
public final class SameText extends NameClaim {
  private final long digest;

  public SameText(Name string, long digest) {
    super(string);
    this.digest = digest;
  }

  public static long digestOf(String text) {
    long digest = text.length();
    for (int i = 0; i < text.length(); i++) {
      digest = Digest.mix(digest, text.charAt(i));
    }
    return digest;
  }

  @Override
  Verdict judge(World world, Object found) {
    return settled(found instanceof String text && digestOf(text) == digest);
  }

  @Override
  String objection(World world, Object found) {
    return "it has another text";
  }

  @Override
  protected void write(ByteWriter out) {
    subject.writeTo(out.u8(JvmClaims.SAME_TEXT)).unsigned(digest);
  }

  @Override
  public String describe() {
    return subject + " has the text " + Long.toHexString(digest);
  }
}
