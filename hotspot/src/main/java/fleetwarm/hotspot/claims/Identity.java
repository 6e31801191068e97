package fleetwarm.hotspot.claims;

import fleetwarm.claims.Verdict;
import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.names.Name;
import fleetwarm.hotspot.names.World;
import fleetwarm.hotspot.vm.CallTarget;

/** Two names stand for the very same object or method, or for different ones. */
public final class Identity extends NameClaim {
  private final Name other;
  private final boolean same;

  public Identity(Name one, Name other, boolean same) {
    super(one);
    this.other = other;
    this.same = same;
  }

  @Override
  Verdict judge(World world, Object found) {
    Object second = world.resolve(other);
    return second == null ? Verdict.NOT_YET : settled(isSame(found, second) == same);
  }

  private static boolean isSame(Object one, Object other) {
    if (one instanceof CallTarget first && other instanceof CallTarget second) {
      return first.address() == second.address();
    }
    return one == other;
  }

  @Override
  String objection(World world, Object found) {
    if (world.resolve(other) == null) {
      return other + " is not there yet";
    }
    return same ? "they differ" : "they are the same";
  }

  @Override
  protected void write(ByteWriter out) {
    other.writeTo(subject.writeTo(out.u8(JvmClaims.IDENTITY))).u8(same ? 1 : 0);
  }

  @Override
  public String describe() {
    return subject + (same ? " is " : " is not ") + other;
  }
}
