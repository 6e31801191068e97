package fleetwarm.hotspot.claims;

import fleetwarm.claims.Verdict;
import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.names.Name;
import fleetwarm.hotspot.names.World;
import fleetwarm.hotspot.vm.VmLoader;
import org.jspecify.annotations.Nullable;

/** The classes of one loader mean another loader's class when they use its name. */
public final class Visible extends NameClaim {
  private final String loader;

  public Visible(Name type, String loader) {
    super(type);
    this.loader = loader;
  }

  @Override
  Verdict judge(World world, Object found) {
    Class<?> meant = meant(world, found);
    return meant == null ? Verdict.NOT_YET : settled(meant == found);
  }

  private @Nullable Class<?> meant(World world, Object found) {
    VmLoader user = world.vm.loader(loader);
    return user != null && found instanceof Class<?> type ? user.load(type.getName()) : null;
  }

  @Override
  String objection(World world, Object found) {
    return meant(world, found) == null
        ? "that loader has not asked for it yet"
        : "that loader has another class of this name";
  }

  @Override
  protected void write(ByteWriter out) {
    subject.writeTo(out.u8(JvmClaims.VISIBLE)).string(loader);
  }

  @Override
  public String describe() {
    return subject + " is visible to the loader " + loader;
  }
}
