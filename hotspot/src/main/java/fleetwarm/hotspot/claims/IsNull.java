package fleetwarm.hotspot.claims;

import fleetwarm.claims.Verdict;
import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.names.Name;
import fleetwarm.hotspot.names.World;
import fleetwarm.hotspot.vm.VmField;

/** A constant reference is null. */
public final class IsNull extends NameClaim {
  public IsNull(Name constant) {
    super(constant);
  }

  @Override
  Verdict judge(World world, Object found) {
    return settled(found == VmField.NULL);
  }

  @Override
  String objection(World world, Object found) {
    return "it is not null";
  }

  @Override
  protected void write(ByteWriter out) {
    subject.writeTo(out.u8(JvmClaims.IS_NULL));
  }

  @Override
  public String describe() {
    return subject + " is null";
  }
}
