package fleetwarm.hotspot.claims;

import fleetwarm.claims.Verdict;
import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.names.Name;
import fleetwarm.hotspot.names.World;
import fleetwarm.hotspot.vm.VmClass;

/**
 * The VM has found two classes to be of one nest, so each may use the other's private members.
 * Their shapes only say which host they name: it may be missing, or another loader's.
 */
public final class Nestmates extends NameClaim {
  private final Name other;

  public Nestmates(Name type, Name other) {
    super(type);
    this.other = other;
  }

  @Override
  Verdict judge(World world, Object found) {
    VmClass one = world.classOf(subject);
    VmClass two = world.classOf(other);
    return one == null || two == null || one.nestHost() == 0 || two.nestHost() == 0
        ? Verdict.NOT_YET
        : settled(one.nestHost() == two.nestHost());
  }

  @Override
  String objection(World world, Object found) {
    return judge(world, found) == Verdict.NOT_YET
        ? "the VM has not looked for their host yet"
        : "they have no host in common";
  }

  @Override
  protected void write(ByteWriter out) {
    other.writeTo(subject.writeTo(out.u8(JvmClaims.NESTMATES)));
  }

  @Override
  public String describe() {
    return subject + " is a nestmate of " + other;
  }
}
