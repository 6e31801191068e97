package fleetwarm.hotspot.claims;

import fleetwarm.claims.Claim;
import fleetwarm.claims.Verdict;
import fleetwarm.claims.Watch;
import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.names.World;

/**
 * The processor has some instructions. Only the stored entries of releases up to cd585b2e have this
 * claim, and {@code inspect} lists it. Today the fingerprint covers the processor.
 */
final class CpuFeatures extends Claim<World> {
  private final long features;
  private final String names;

  CpuFeatures(long features, String names) {
    this.features = features;
    this.names = names;
  }

  @Override
  public Verdict check(World world, Watch watch) {
    return NameClaim.settled(false);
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
    return "an earlier release of fleetwarm made the entry";
  }
}
