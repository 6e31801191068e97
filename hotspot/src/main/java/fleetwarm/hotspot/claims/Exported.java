package fleetwarm.hotspot.claims;

import fleetwarm.claims.Verdict;
import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.names.Name;
import fleetwarm.hotspot.names.World;
import fleetwarm.hotspot.vm.ClassNames;

/** A class's module exports it to that of another class, which reads it. Neither can be undone. */
public final class Exported extends NameClaim {
  private final Name user;

  public Exported(Name type, Name user) {
    super(type);
    this.user = user;
  }

  public static boolean isExported(Class<?> type, Class<?> user) {
    return user.getModule().canRead(type.getModule())
        && type.getModule().isExported(packageOf(type), user.getModule());
  }

  @Override
  Verdict judge(World world, Object found) {
    return found instanceof Class<?> type
            && world.resolve(user) instanceof Class<?> from
            && isExported(type, from)
        ? Verdict.HOLDS
        : Verdict.NOT_YET;
  }

  /** The JDK's own method would intern the class's name. */
  private static String packageOf(Class<?> type) {
    if (type.isArray()) {
      return packageOf(type.getComponentType());
    }
    String name = ClassNames.of(type.isPrimitive() ? Object.class : type);
    return name.substring(0, Math.max(name.lastIndexOf('.'), 0));
  }

  @Override
  String objection(World world, Object found) {
    return "it is not, so far";
  }

  @Override
  protected void write(ByteWriter out) {
    user.writeTo(subject.writeTo(out.u8(JvmClaims.EXPORTED)));
  }

  @Override
  public String describe() {
    return subject + " is exported to " + user;
  }
}
