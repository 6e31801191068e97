package fleetwarm.hotspot.claims;

import fleetwarm.claims.Verdict;
import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.names.Name;
import fleetwarm.hotspot.names.World;

/** A constant is an object of exactly this class. Its contents stay the instance's own. */
public final class ExactClass extends NameClaim {
  private final Name type;

  public ExactClass(Name object, Name type) {
    super(object);
    this.type = type;
  }

  @Override
  Verdict judge(World world, Object found) {
    Object expected = world.resolve(type);
    return expected == null
        ? Verdict.NOT_YET
        : settled(World.isObject(found) && found.getClass() == expected);
  }

  @Override
  String objection(World world, Object found) {
    return World.isObject(found) ? "it is a " + found.getClass().getName() : "it is null";
  }

  @Override
  protected void write(ByteWriter out) {
    type.writeTo(subject.writeTo(out.u8(JvmClaims.EXACT_CLASS)));
  }

  @Override
  public String describe() {
    return subject + " is an object of " + type;
  }
}
