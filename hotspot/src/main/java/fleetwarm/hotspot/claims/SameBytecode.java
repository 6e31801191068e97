package fleetwarm.hotspot.claims;

import fleetwarm.claims.Verdict;
import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.names.Name;
import fleetwarm.hotspot.names.World;
import fleetwarm.hotspot.vm.Exclusions;
import fleetwarm.hotspot.vm.VmMethod;

/**
 * A method that the code holds, itself, inlined or as an intrinsic, was loaded with the same
 * instructions, and C2 may compile it.
 */
public final class SameBytecode extends NameClaim {
  private final long digest;

  public SameBytecode(Name method, long digest) {
    super(method);
    this.digest = digest;
  }

  @Override
  Verdict judge(World world, Object found) {
    VmMethod method = world.linkedMethod(subject);
    return method == null
        ? Verdict.NOT_YET
        : settled(method.bytecode().digest() == digest && !Exclusions.has(method));
  }

  @Override
  String objection(World world, Object found) {
    VmMethod method = world.linkedMethod(subject);
    if (method == null) {
      return "its class is not linked yet";
    }
    return Exclusions.has(method) ? "this JVM's options keep C2 off it" : "it has other bytecode";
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
