package fleetwarm.hotspot.claims;

import fleetwarm.claims.Claim;
import fleetwarm.claims.Verdict;
import fleetwarm.claims.Watch;
import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.names.World;
import fleetwarm.hotspot.vm.Processor;

/** The processor has instructions that the code may use, and the VM's flags allow them. */
public final class CpuFeatures extends Claim<World> {
  private final long features;
  private final String names;

  /** The set is one of {@link Processor}'s. */
  public CpuFeatures(long features, String names) {
    this.features = features;
    this.names = names;
  }

  @Override
  public Verdict check(World world, Watch watch) {
    return NameClaim.settled((features & ~Processor.features()) == 0);
  }

  @Override
  protected void write(ByteWriter out) {
    out.u8(JvmClaims.CPU_FEATURES).unsigned(features).string(names);
  }

  @Override
  public String describe() {
    return "the processor has " + names;
  }

  @Override
  public String observed(World world) {
    return "it lacks "
        + Processor.namesOf(features & ~Processor.features())
        + ", or a flag such as -XX:UseAVX turns that off";
  }
}
