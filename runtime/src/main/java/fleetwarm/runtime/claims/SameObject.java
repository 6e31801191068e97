package fleetwarm.runtime.claims;

import fleetwarm.claims.Verdict;
import fleetwarm.claims.Watch;
import fleetwarm.codec.ByteWriter;
import fleetwarm.runtime.model.Field;
import fleetwarm.runtime.model.GuestModule;
import fleetwarm.runtime.model.Modules;

/** Two constant statics hold the same object, or they do not. */
public final class SameObject extends StaticClaim {
  static final int KIND = 6;

  private final StaticName second;
  private final boolean same;

  public SameObject(StaticName subject, StaticName second, boolean same) {
    super(subject);
    this.second = second;
    this.same = same;
  }

  @Override
  Verdict checkValue(Modules world, Field field, Watch watch) {
    GuestModule found = world.find(second.module());
    if (found == null || !found.isInitialized()) {
      return initialization(world, found, second.module(), watch);
    }
    Field other = second.in(found);
    return holdsIf(
        other != null && staysConstant(other, watch) && same == (field.ref() == other.ref()));
  }

  @Override
  protected void write(ByteWriter out) {
    second.write(subject.write(out.u8(KIND))).u8(same ? 1 : 0);
  }

  @Override
  public String describe() {
    return subject + (same ? " is" : " is not") + " the same object as " + second;
  }
}
