package fleetwarm.runtime.claims;

import fleetwarm.claims.Verdict;
import fleetwarm.claims.Watch;
import fleetwarm.codec.ByteWriter;
import fleetwarm.runtime.model.Field;
import fleetwarm.runtime.model.Modules;

/** A claim on the bits in a static, so that 0.0 and -0.0 differ. A reference has zero for bits. */
public abstract class ValueClaim extends StaticClaim {
  /** The first letter of the field's descriptor. It serves only to show the value. */
  final char type;

  public final long bits;

  ValueClaim(StaticName subject, char type, long bits) {
    super(subject);
    this.type = type;
    this.bits = bits;
  }

  @Override
  final Verdict checkValue(Modules world, Field field, Watch watch) {
    return holdsIf(field.prim() == bits);
  }

  final void write(int kind, ByteWriter out) {
    subject.write(out.u8(kind)).u8(type).signed(bits);
  }
}
