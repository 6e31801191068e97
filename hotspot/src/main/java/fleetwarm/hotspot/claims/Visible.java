package fleetwarm.hotspot.claims;

import fleetwarm.claims.Verdict;
import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.names.Name;
import fleetwarm.hotspot.names.World;
import fleetwarm.hotspot.vm.Constraints;
import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmLoader;

/** The classes of one loader mean another loader's class when they use its name. */
public final class Visible extends NameClaim {
  private final String loader;
  private final boolean given;

  /**
   * @param given whether the loader itself must have given the class, as for an instruction that
   *     would ask it. For a type in a descriptor, it is enough that a lasting constraint leaves it
   *     no other.
   */
  public Visible(Name type, String loader, boolean given) {
    super(type);
    this.loader = loader;
    this.given = given;
  }

  @Override
  Verdict judge(World world, Object found) {
    VmLoader user = world.loader(loader);
    if (user == null || !(found instanceof Class<?> type)) {
      return Verdict.NOT_YET;
    }
    String name = type.getName().replace('.', '/');
    long bound = user.bound(name);
    if (bound != 0 && bound != VmClass.addressOf(type)) {
      return Verdict.BROKEN;
    }
    return user.delegates(type)
            || user.asked(name) == type
            || (bound != 0 && !given && Constraints.bindForGood(user, name, type))
        ? Verdict.HOLDS
        : Verdict.NOT_YET;
  }

  @Override
  String objection(World world, Object found) {
    return judge(world, found) == Verdict.NOT_YET
        ? "that loader has not given it yet"
        : "that loader has another class of this name";
  }

  @Override
  protected void write(ByteWriter out) {
    subject.writeTo(out.u8(JvmClaims.VISIBLE)).string(loader).u8(given ? 1 : 0);
  }

  @Override
  public String describe() {
    return subject + " is visible to the loader " + loader;
  }
}
