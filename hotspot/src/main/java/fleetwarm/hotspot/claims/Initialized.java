package fleetwarm.hotspot.claims;

import fleetwarm.claims.Verdict;
import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.names.Name;
import fleetwarm.hotspot.names.World;
import fleetwarm.hotspot.vm.Jdk;
import fleetwarm.hotspot.vm.VmClass;

/** A class's initializer has returned. */
public final class Initialized extends NameClaim {
  public Initialized(Name type) {
    super(type);
  }

  @Override
  Verdict judge(World world, Object found) {
    VmClass type = world.classOf(subject);
    return type != null && Jdk.initialize(type) ? Verdict.HOLDS : Verdict.NOT_YET;
  }

  @Override
  String objection(World world, Object found) {
    return "it is not initialized yet";
  }

  @Override
  protected void write(ByteWriter out) {
    subject.writeTo(out.u8(JvmClaims.INITIALIZED));
  }

  @Override
  public String describe() {
    return subject + " is initialized";
  }
}
