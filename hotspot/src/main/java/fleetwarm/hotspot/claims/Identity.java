package fleetwarm.hotspot.claims;

import fleetwarm.claims.Verdict;
import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.names.Name;
import fleetwarm.hotspot.names.World;
import fleetwarm.hotspot.vm.VmMethod;

/** Two names stand for the very same object or method. */
public final class Identity extends NameClaim {
  private final Name other;

  public Identity(Name one, Name other) {
    super(one);
    this.other = other;
  }

  @Override
  Verdict judge(World world, Object found) {
    Object second = world.resolve(other);
    return second == null ? Verdict.NOT_YET : settled(isSame(found, second));
  }

  private static boolean isSame(Object one, Object other) {
    if (one instanceof VmMethod first && other instanceof VmMethod second) {
      return first.address == second.address;
    }
    return one == other;
  }

  @Override
  String objection(World world, Object found) {
    if (world.resolve(other) == null) {
      return other + " is not there yet";
    }
    return "they differ";
  }

  @Override
  protected void write(ByteWriter out) {
    other.writeTo(subject.writeTo(out.u8(JvmClaims.IDENTITY)));
  }

  @Override
  public String describe() {
    return subject + " is " + other;
  }
}
