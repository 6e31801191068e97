package fleetwarm.hotspot.claims;

import fleetwarm.claims.Verdict;
import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.names.Name;
import fleetwarm.hotspot.names.World;
import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmLoader;
import fleetwarm.protocol.Hash;

/** A class has the loader, layout, members and supertypes that the code was compiled for. */
public final class ClassShape extends NameClaim {
  private final ClaimedDigest digest;

  public ClassShape(Name type, Hash digest) {
    this(type, new ClaimedDigest(digest));
  }

  ClassShape(Name type, ClaimedDigest digest) {
    super(type);
    this.digest = digest;
  }

  @Override
  Verdict judge(World world, Object found) {
    VmClass type = world.classOf(subject);
    return settled(type != null && digest.is(type.shape()) && hasNamedSupertypes(type, world));
  }

  /** A supertype from a twin loader has the right shape, but is not what its name stands for. */
  private static boolean hasNamedSupertypes(VmClass type, World world) {
    for (VmClass ancestor : type.lineage(/* withBuiltIn= */ false)) {
      VmLoader loader = ancestor.loader();
      if (world.loader(loader.label) != loader) {
        return false;
      }
    }
    return true;
  }

  @Override
  String objection(World world, Object found) {
    return "it or a supertype has other members, or another loader";
  }

  @Override
  protected void write(ByteWriter out) {
    digest.writeTo(subject.writeTo(out.u8(JvmClaims.CLASS_SHAPE)));
  }

  @Override
  public String describe() {
    return subject + " has the shape " + digest;
  }
}
