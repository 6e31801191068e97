package fleetwarm.hotspot.claims;

import fleetwarm.claims.Verdict;
import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.names.Name;
import fleetwarm.hotspot.names.World;
import fleetwarm.hotspot.vm.Jdk;

/** A class is linked, so the VM can check a bet on which method its calls select. */
public final class Linked extends NameClaim {
  public Linked(Name type) {
    super(type);
  }

  @Override
  Verdict judge(World world, Object found) {
    return found instanceof Class<?> type && Jdk.link(type) ? Verdict.HOLDS : Verdict.NOT_YET;
  }

  @Override
  String objection(World world, Object found) {
    return "it is not linked yet";
  }

  @Override
  protected void write(ByteWriter out) {
    subject.writeTo(out.u8(JvmClaims.LINKED));
  }

  @Override
  public String describe() {
    return subject + " is linked";
  }
}
