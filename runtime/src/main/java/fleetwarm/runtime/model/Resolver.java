package fleetwarm.runtime.model;

import static fleetwarm.runtime.model.LinkException.ILLEGAL_ACCESS;
import static fleetwarm.runtime.model.LinkException.INCOMPATIBLE;

import org.jspecify.annotations.Nullable;

/**
 * Turns the names that a module uses into modules and members (JVMS 5.4.3), or throws {@link
 * LinkException}.
 */
public final class Resolver {
  private Resolver() {}

  public static GuestModule type(GuestModule user, String name) {
    GuestModule type = user.modules.require(name);
    if (!Access.allows(user, type)) {
      throw new LinkException(ILLEGAL_ACCESS, user + " cannot access the class " + type);
    }
    return type;
  }

  public static Field field(GuestModule user, GuestModule named, String name, String descriptor) {
    Field field = findField(named, name, descriptor);
    if (field == null) {
      throw absent(named, name, descriptor, "NoSuchFieldError", "the field " + named + "." + name);
    } else if (!Access.allows(user, named, field.module, field.access)) {
      throw new LinkException(ILLEGAL_ACCESS, user + " cannot access the field " + field);
    }
    return field;
  }

  /**
   * Resolves a method.
   *
   * @param inInterface whether {@code named} was an interface when {@code user} was compiled
   */
  public static Routine method(
      GuestModule user, GuestModule named, String name, String descriptor, boolean inInterface) {
    if (named.isInterface() != inInterface) {
      throw new LinkException(
          INCOMPATIBLE,
          user + " takes " + named + " for " + (inInterface ? "an interface" : "a class"));
    }
    Routine routine =
        named.dispatch.resolve(user.modules.library.linkedName(named, name, user), descriptor);
    if (routine == null) {
      String what = "the method " + named + "." + name + descriptor;
      throw absent(named, name, descriptor, "NoSuchMethodError", what);
    }
    // What javac allows of the library and of arrays stays allowed.
    if (!named.isLibrary()
        && !named.isArray()
        && !Access.allows(user, named, routine.module, routine.access)) {
      throw new LinkException(ILLEGAL_ACCESS, user + " cannot access the method " + routine);
    }
    return routine;
  }

  /** A member that the stock JVM would have inherited from its own library is not missing. */
  private static LinkException absent(
      GuestModule named, String name, String descriptor, String error, String what) {
    for (GuestModule ancestor : named.ancestors) {
      if (ancestor.isLibrary()
          && (ancestor == named || named.modules.library.stockHas(ancestor, name, descriptor))) {
        return LinkException.unsupported(what);
      }
    }
    return new LinkException(error, what + " is missing");
  }

  private static @Nullable Field findField(GuestModule owner, String name, String descriptor) {
    Field field = owner.declaredField(name);
    if (field != null && field.descriptor.equals(descriptor)) {
      return field;
    }
    for (GuestModule implemented : owner.interfaces) {
      field = findField(implemented, name, descriptor);
      if (field != null) {
        return field;
      }
    }
    return owner.superclass == null ? null : findField(owner.superclass, name, descriptor);
  }
}
