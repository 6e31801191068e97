package fleetwarm.runtime.claims;

import fleetwarm.codec.ByteWriter;

/** A primitive {@code static final} has exactly these bits. */
public final class ConstantValue extends ValueClaim {
  static final int KIND = 3;

  public ConstantValue(StaticName subject, char type, long bits) {
    super(subject, type, bits);
  }

  @Override
  protected void write(ByteWriter out) {
    write(KIND, out);
  }

  @Override
  public String describe() {
    return subject + " is " + shownValue(type, bits);
  }
}
