package fleetwarm.hotspot.claims;

import fleetwarm.claims.Verdict;
import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.install.Rebindings;
import fleetwarm.hotspot.names.Name;
import fleetwarm.hotspot.names.World;
import fleetwarm.hotspot.vm.Exclusions;
import fleetwarm.hotspot.vm.VmMethod;
import fleetwarm.protocol.Hash;

/**
 * A method that the code holds, itself, inlined or as an intrinsic, was loaded with the same
 * instructions, and C2 may compile it.
 */
public final class SameBytecode extends NameClaim {
  private final ClaimedDigest digest;

  public SameBytecode(Name method, Hash digest) {
    this(method, new ClaimedDigest(digest));
  }

  SameBytecode(Name method, ClaimedDigest digest) {
    super(method);
    this.digest = digest;
  }

  @Override
  Verdict judge(World world, Object found) {
    VmMethod method = world.linkedMethod(subject);
    return method == null || (isNativeIntrinsic(method) && Rebindings.isUndecided(method))
        ? Verdict.NOT_YET
        : settled(
            digest.is(method.bytecode().digest()) && !isExcluded(method) && !isBoundAnew(method));
  }

  @Override
  String objection(World world, Object found) {
    VmMethod method = world.linkedMethod(subject);
    if (method == null) {
      return "its class is not linked yet";
    }
    if (isBoundAnew(method)) {
      return "a library has bound it to a function of its own";
    }
    if (isNativeIntrinsic(method) && Rebindings.isUndecided(method)) {
      return "it has not been called yet, and may then be bound to another function";
    }
    return isExcluded(method) ? "this JVM's options keep C2 off it" : "it has other bytecode";
  }

  private static boolean isBoundAnew(VmMethod method) {
    return isNativeIntrinsic(method) && Rebindings.isForeign(method);
  }

  private static boolean isNativeIntrinsic(VmMethod method) {
    return method.codeSize() == 0 && method.hasIntrinsic();
  }

  /** A native method runs the same whether its callers are compiled or not. */
  private static boolean isExcluded(VmMethod method) {
    return method.codeSize() > 0 && Exclusions.has(method);
  }

  @Override
  protected void write(ByteWriter out) {
    digest.writeTo(subject.writeTo(out.u8(JvmClaims.SAME_BYTECODE)));
  }

  @Override
  public String describe() {
    return subject + " has the bytecode " + digest;
  }
}
