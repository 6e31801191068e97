package fleetwarm.hotspot.claims;

import fleetwarm.claims.Claim;
import fleetwarm.claims.Verdict;
import fleetwarm.claims.Watch;
import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.names.World;
import fleetwarm.hotspot.vm.VmConfig;

/** The processor has instructions that the code may use, and the VM's flags allow them. */
public final class CpuFeature extends Claim<World> {
  private final String feature;

  public CpuFeature(String feature) {
    this.feature = feature;
  }

  @Override
  public Verdict check(World world, Watch watch) {
    return NameClaim.settled(VmConfig.hasFeature(feature));
  }

  @Override
  protected void write(ByteWriter out) {
    out.u8(JvmClaims.CPU_FEATURE).string(feature);
  }

  @Override
  public String describe() {
    return "the processor has " + feature;
  }

  @Override
  public String observed(World world) {
    return "it lacks that, or a flag such as -XX:UseAVX turns it off";
  }
}
