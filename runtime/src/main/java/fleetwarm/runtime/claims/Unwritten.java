package fleetwarm.runtime.claims;

import fleetwarm.claims.Verdict;
import fleetwarm.claims.Watch;
import fleetwarm.codec.ByteWriter;
import fleetwarm.runtime.model.Field;
import fleetwarm.runtime.model.Kinds;
import fleetwarm.runtime.model.Modules;

/**
 * A static that is not final still has its first value. A primitive's value is part of the claim. A
 * reference's is not, since the code takes the receiver's own object when it links.
 */
public final class Unwritten extends StaticClaim {
  static final int KIND = 4;

  private final char type;
  private final long bits;

  /** The type is the first letter of the field's descriptor; a reference has zero for bits. */
  public Unwritten(StaticName subject, char type, long bits) {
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
    String value =
        Kinds.of(type) == Kinds.REFERENCE ? "" : " is " + shownValue(type, bits) + " and";
    return subject + value + " has not been written since initialization";
  }
}
