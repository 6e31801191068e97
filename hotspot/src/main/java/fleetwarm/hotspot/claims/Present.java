package fleetwarm.hotspot.claims;

import fleetwarm.claims.Verdict;
import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.names.Name;
import fleetwarm.hotspot.names.World;

/** Something whose address the code needs is there: a callee, a literal, a function of the VM. */
public final class Present extends NameClaim {
  public Present(Name name) {
    super(name);
  }

  @Override
  Verdict judge(World world, Object found) {
    return Verdict.HOLDS;
  }

  @Override
  String objection(World world, Object found) {
    return "it is there";
  }

  @Override
  protected void write(ByteWriter out) {
    subject.writeTo(out.u8(JvmClaims.PRESENT));
  }

  @Override
  public String describe() {
    return subject + " is there";
  }
}
