package fleetwarm.runtime.claims;

import fleetwarm.codec.ByteWriter;
import fleetwarm.runtime.model.Kinds;

/**
 * A static that is not final still has its first value. A primitive's value is part of the claim. A
 * reference's is not, since the code takes the receiver's own object when it links.
 */
public final class Unwritten extends ValueClaim {
  static final int KIND = 4;

  public Unwritten(StaticName subject, char type, long bits) {
    super(subject, type, bits);
  }

  @Override
  protected void write(ByteWriter out) {
    write(KIND, out);
  }

  @Override
  public String describe() {
    String value =
        Kinds.of(type) == Kinds.REFERENCE ? "" : " is " + shownValue(type, bits) + " and";
    return subject + value + " has not been written since initialization";
  }
}
