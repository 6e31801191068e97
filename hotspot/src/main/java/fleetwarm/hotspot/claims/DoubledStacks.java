package fleetwarm.hotspot.claims;

import fleetwarm.claims.Claim;
import fleetwarm.claims.Verdict;
import fleetwarm.claims.Watch;
import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.names.World;
import fleetwarm.hotspot.vm.Stacks;

/** All threads have twice plain {@code java}'s stack, so a frame may be twice the interpreter's. */
public final class DoubledStacks extends Claim<World> {
  @Override
  public Verdict check(World world, Watch watch) {
    return NameClaim.settled(Stacks.areDoubled());
  }

  @Override
  protected void write(ByteWriter out) {
    out.u8(JvmClaims.DOUBLED_STACKS);
  }

  @Override
  public String describe() {
    return "threads have twice their usual stack";
  }

  @Override
  public String observed(World world) {
    return "this JVM was started with a limit on its address space, or with a"
        + " stack size that is neither on its command line nor in JAVA_TOOL_OPTIONS; or it"
        + " has had a thread that native code started, one of over 256 MB, or a virtual one"
        + " under G1";
  }
}
