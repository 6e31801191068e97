package fleetwarm.hotspot.claims;

import fleetwarm.claims.Claim;
import fleetwarm.claims.Verdict;
import fleetwarm.claims.Watch;
import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.code.Image;
import fleetwarm.hotspot.install.ForeignCode;
import fleetwarm.hotspot.names.World;

/**
 * The service cannot reach a mapped file, as far as {@link ForeignCode} can vouch. So none of its
 * accesses to memory can fault. After such a fault the interpreter throws at once, but compiled
 * code goes on with a wrong value.
 */
public final class NoMappedFile extends Claim<World> {
  /** The form of the symbol that marks code with this claim. */
  public static final byte MARK = Image.RAW_ACCESS;

  @Override
  public Verdict check(World world, Watch watch) {
    return NameClaim.settled(ForeignCode.isAbsent());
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
    return "it has called FileChannel.map, or native code that for all we know has called mmap, and"
        + " this code would go on after a fault in such a file";
  }
}
