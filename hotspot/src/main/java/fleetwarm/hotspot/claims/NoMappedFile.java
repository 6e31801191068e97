package fleetwarm.hotspot.claims;

import fleetwarm.claims.Claim;
import fleetwarm.claims.Verdict;
import fleetwarm.claims.Watch;
import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.install.MappedFiles;
import fleetwarm.hotspot.names.World;
import fleetwarm.hotspot.vm.Redefined;

/** The service has mapped no file, so none of its accesses to memory can fault. */
public final class NoMappedFile extends Claim<World> {
  @Override
  public Verdict check(World world, Watch watch) {
    try {
      return NameClaim.settled(!MappedFiles.mayExist(world.vm));
    } catch (Redefined e) {
      watch.on(world.progress);
      return Verdict.NOT_YET;
    }
  }

  @Override
  protected void write(ByteWriter out) {
    out.u8(JvmClaims.NO_MAPPED_FILE);
  }

  @Override
  public String describe() {
    return "the service has mapped no file";
  }

  @Override
  public String observed(World world) {
    return "it has called FileChannel.map, and this code would go on after a fault in that file";
  }
}
