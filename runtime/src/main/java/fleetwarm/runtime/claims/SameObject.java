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

  private final String otherModule;
  private final String otherName;
  private final boolean same;

  public SameObject(
      String module, String name, String otherModule, String otherName, boolean same) {
    super(module, name);
    this.otherModule = otherModule;
    this.otherName = otherName;
    this.same = same;
  }

  @Override
  Verdict checkValue(Modules world, Field field, Watch watch) {
    GuestModule found = world.find(otherModule);
    if (found == null || !found.isInitialized()) {
      return initialization(world, found, otherModule, watch);
    }
    Field other = found.declaredField(otherName);
    return holdsIf(
        other != null && staysConstant(other, watch) && same == (field.ref() == other.ref()));
  }

  @Override
  protected void write(ByteWriter out) {
    out.u8(KIND).string(module).string(name).string(otherModule).string(otherName).u8(same ? 1 : 0);
  }

  @Override
  public String describe() {
    return subject()
        + (same ? " is" : " is not")
        + " the same object as "
        + shown(otherModule)
        + "."
        + otherName;
  }
}
