package fleetwarm.runtime.model;

import static org.objectweb.asm.Opcodes.*;

/** Who may use a module or a member (JVMS 5.4.4). A site's class has the rights of its host. */
public final class Access {
  private Access() {}

  static boolean allows(GuestModule user, GuestModule type) {
    return type.element != null
        ? allows(user, type.element)
        : type.is(ACC_PUBLIC) || samePackage(user, type);
  }

  /** Tells whether {@code user} may make an instance, which being a subclass does not allow. */
  public static boolean allowsConstruction(GuestModule user, Routine constructor) {
    GuestModule type = constructor.module;
    return allows(user, type) && allows(user, type, type, constructor.access & ~ACC_PROTECTED);
  }

  /**
   * Tells whether {@code user} may use a member of {@code declarer} that it finds in {@code named}.
   */
  static boolean allows(GuestModule user, GuestModule named, GuestModule declarer, int access) {
    GuestModule from = user.principal();
    if ((access & ACC_PUBLIC) != 0 || from == declarer.principal()) {
      return true;
    } else if ((access & ACC_PRIVATE) != 0) {
      return nestHost(from) == nestHost(declarer);
    }
    return samePackage(from, declarer)
        || ((access & ACC_PROTECTED) != 0
            && from.isSubtypeOf(declarer)
            && ((access & ACC_STATIC) != 0 || named.isSubtypeOf(from) || from.isSubtypeOf(named)));
  }

  public static boolean samePackage(GuestModule one, GuestModule other) {
    int length = one.name.lastIndexOf('/') + 1;
    return other.name.lastIndexOf('/') + 1 == length
        && one.name.regionMatches(0, other.name, 0, length);
  }

  /** A class whose host is gone, or does not list it, is a nest of its own. */
  private static GuestModule nestHost(GuestModule member) {
    GuestModule host = member.nestHost;
    if (host == null) {
      String name = member.pool().nestHost();
      host = name.equals(member.name) ? null : member.modules.loadIfSound(name);
      if (host == null
          || !samePackage(host, member)
          || !host.pool().classList("NestMembers").contains(member.name)) {
        host = member;
      }
      member.nestHost = host;
    }
    return host;
  }
}
