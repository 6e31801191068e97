package fleetwarm.hotspot.claims;

import fleetwarm.claims.Verdict;
import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.names.Name;
import fleetwarm.hotspot.names.World;
import fleetwarm.hotspot.vm.VmMethod;

/** A method that the code holds, itself or inlined, was loaded with the same instructions. */
public final class SameBytecode extends NameClaim {
  private final long digest;

  public SameBytecode(Name method, long digest) {
    super(method);
    this.digest = digest;
  }

  @Override
  Verdict judge(World world, Object found) {
    VmMethod method = world.linkedMethod(subject);
    return method == null ? Verdict.NOT_YET : settled(method.digest() == digest);
  }

  @Override
  String objection(World world, Object found) {
    return world.linkedMethod(subject) == null
        ? "its class is not linked yet"
        : "it has other bytecode";
  }

  @Override
  protected void write(ByteWriter out) {
    subject.writeTo(out.u8(JvmClaims.SAME_BYTECODE)).unsigned(digest);
  }

  @Override
  public String describe() {
    return subject + " has the bytecode " + Long.toHexString(digest);
  }
}
