package fleetwarm.runtime.claims;

import fleetwarm.claims.Verdict;
import fleetwarm.claims.Watch;
import fleetwarm.codec.ByteWriter;
import fleetwarm.runtime.model.Field;
import fleetwarm.runtime.model.Modules;

/** A primitive {@code static final} has exactly these bits. */
public final class ConstantValue extends StaticClaim {
  static final int KIND = 3;

  private final char type;
  private final long bits;

  /** The type is the field's descriptor, and serves only to show the value. */
  public ConstantValue(StaticName subject, char type, long bits) {
    super(subject);
    this.type = type;
    this.bits = bits;
  }

  @Override
  Verdict checkValue(Modules world, Field field, Watch watch) {
    return holdsIf(field.prim() == bits);
  }

  @Override
  protected void write(ByteWriter out) {
    subject.write(out.u8(KIND)).u8(type).signed(bits);
  }

  @Override
  public String describe() {
    return subject + " is " + shownValue(type, bits);
  }
}
