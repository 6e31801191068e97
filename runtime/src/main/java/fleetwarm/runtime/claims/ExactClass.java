package fleetwarm.runtime.claims;

import fleetwarm.claims.Verdict;
import fleetwarm.claims.Watch;
import fleetwarm.codec.ByteWriter;
import fleetwarm.runtime.model.Field;
import fleetwarm.runtime.model.Modules;

/** The object in a constant static is of exactly this class, or is null. */
public final class ExactClass extends StaticClaim {
  /** Stands for null in place of a class's name. */
  public static final String NULL = "";

  static final int KIND = 5;

  private final String type;

  public ExactClass(StaticName subject, String type) {
    super(subject);
    this.type = type;
  }

  @Override
  Verdict checkValue(Modules world, Field field, Watch watch) {
    Object object = field.ref();
    return holdsIf(type.equals(object == null ? NULL : world.typeOf(object).name));
  }

  @Override
  protected void write(ByteWriter out) {
    subject.write(out.u8(KIND)).string(type);
  }

  @Override
  public String describe() {
    return subject + (type.equals(NULL) ? " is null" : " is an object of class " + shown(type));
  }
}
