package fleetwarm.hotspot.claims;

import fleetwarm.claims.Verdict;
import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.names.Name;
import fleetwarm.hotspot.names.World;
import fleetwarm.hotspot.vm.VmField;

/** A primitive constant has these bits. */
public final class ConstantValue extends NameClaim {
  private final long bits;

  public ConstantValue(Name constant, long bits) {
    super(constant);
    this.bits = bits;
  }

  @Override
  Verdict judge(World world, Object found) {
    return settled(found instanceof VmField.Bits actual && actual.value() == bits);
  }

  /** The value itself may be this instance's secret. */
  @Override
  String objection(World world, Object found) {
    return "it has another value";
  }

  @Override
  protected void write(ByteWriter out) {
    subject.writeTo(out.u8(JvmClaims.CONSTANT_VALUE)).signed(bits);
  }

  @Override
  public String describe() {
    return subject + " is " + bits;
  }
}
