package fleetwarm.hotspot.capture;

import fleetwarm.hotspot.capture.Refusal.Reason;
import fleetwarm.hotspot.claims.Exported;
import fleetwarm.hotspot.claims.Nestmates;
import fleetwarm.hotspot.claims.Visible;
import fleetwarm.hotspot.names.AtSite;
import fleetwarm.hotspot.names.Name;
import fleetwarm.hotspot.vm.Bytecode;
import fleetwarm.hotspot.vm.Descriptors;
import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmLoader;
import fleetwarm.hotspot.vm.VmMethod;
import fleetwarm.hotspot.vm.VmSite;
import java.lang.invoke.MethodHandle;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Claims that names in a class file stand for the same classes in an instance, and that resolving
 * them would succeed there: loaders give them, modules export them, nests admit them, and two
 * loaders agree on them. A class that C2 never looked at needs no claim, as it took that one for
 * not loaded. Nor does one in a descriptor that it has not {@linkplain Naming#isTrusted trusted}.
 */
final class Resolution {
  private final Naming naming;

  Resolution(Naming naming) {
    this.naming = naming;
  }

  /**
   * Claims the class that an internal name stands for, or its elements' class, and returns it.
   *
   * @param asks whether running the code would ask the loader for it, and check the access
   */
  @Nullable Class<?> type(String name, VmClass user, boolean asks) throws Refusal {
    if (name.startsWith("[")) {
      if (name.endsWith(";")) {
        type(name.substring(name.indexOf('L') + 1, name.length() - 1), user, asks);
      }
      return null;
    }
    if (name.isEmpty() || (user.mirror().isHidden() && user.isCalled(name))) {
      return name.isEmpty() ? null : user.mirror();
    }
    Class<?> type = type(name, user.loader(), asks);
    if (type != null
        && asks
        && needsExport(type, user.mirror())
        && Exported.isExported(type, user.mirror())) {
      naming.claim(new Exported(naming.of(type), naming.of(user.mirror())));
    }
    return type;
  }

  /** Claims the classes of a descriptor, which C2 trusts values to have. */
  void types(String descriptor, VmLoader loader) throws Refusal {
    for (String name : Descriptors.namesIn(descriptor)) {
      type(name, loader, false);
    }
  }

  /**
   * Refuses a compiled method if the class of a parameter could not be loaded. C2 tests any other
   * value of such a class for null, but not this one, and an instance's loader may find the class.
   */
  void requireParameters(VmMethod method) throws Refusal {
    String descriptor = method.descriptor();
    int end = 0;
    while (descriptor.charAt(end) != ')') {
      end = 1 + (descriptor.charAt(end) == 'L' ? descriptor.indexOf(';', end) : end);
    }
    for (String name : Descriptors.namesIn(descriptor.substring(0, end))) {
      if (type(name, method.holder.loader(), false) == null) {
        throw new Refusal(Reason.UNTRACED, "the class of a parameter is missing");
      }
    }
  }

  /**
   * Claims what a reference to a member needs beyond its class, and returns the class that declares
   * it. Which that is follows from the shape of the class that is named.
   */
  VmClass member(VmSite site, Class<?> type, VmClass user, Name method) throws Refusal {
    String descriptor = site.descriptor();
    VmClass declarer = declarerOf(site, type);
    types(descriptor, user.loader());
    if (needsNest(site, declarer, user)) {
      naming.claim(new Nestmates(naming.of(user.mirror()), naming.of(declarer.mirror())));
    }
    if (isFinalThroughInterface(site, declarer)) {
      // The VM asks whether the receiver has the interface only when it resolves such a call.
      naming.present(new AtSite(AtSite.Linkage.RESOLUTION, method, site.bci));
    }
    if (declarer.loader() != user.loader()) {
      types(descriptor, declarer.loader());
      for (String name : Descriptors.namesIn(descriptor)) {
        if (!isTheJdks(name) && !agree(name, user.loader(), declarer.loader())) {
          // Only resolving it makes the VM keep the two loaders from disagreeing later.
          naming.present(new AtSite(AtSite.Linkage.RESOLUTION, method, site.bci));
        }
      }
    }
    return declarer;
  }

  private @Nullable Class<?> type(String name, VmLoader loader, boolean asks) throws Refusal {
    Class<?> type = naming.seenAt(loader.bound(name));
    if (type != null && (asks || naming.isTrusted(type))) {
      Name named = naming.of(type);
      boolean sure = isTheJdks(name) && (!asks || loader.isBuiltIn());
      if (!sure && !loader.refersTo(type.getClassLoader())) {
        naming.claim(new Visible(named, naming.of(loader), asks && loader.asked(name) != null));
      }
    }
    return type;
  }

  /** Claims that two loaders are bound to one class for a name, if they are. */
  private boolean agree(String name, VmLoader one, VmLoader other) throws Refusal {
    Class<?> type = one.asked(name);
    type = type != null ? type : other.asked(name);
    if (type == null || one.bound(name) != other.bound(name)) {
      return false;
    }
    for (VmLoader loader : List.of(one, other)) {
      if (!loader.refersTo(type.getClassLoader())) {
        naming.claim(new Visible(naming.of(type), naming.of(loader), false));
      }
    }
    return true;
  }

  /** Only the JDK can define such a class, so all loaders that have it have the same. */
  private static boolean isTheJdks(String name) {
    return name.startsWith("java/");
  }

  private static boolean isFinalThroughInterface(VmSite site, VmClass declarer) {
    return site.opcode == Bytecode.INVOKEINTERFACE
        && declarer.mirror() == Object.class
        && Objects.requireNonNull(declarer.method(site.memberName(), site.descriptor())).isFinal();
  }

  private static boolean needsNest(VmSite site, VmClass declarer, VmClass user) {
    // Had the VM not found the two to be nestmates, C2 would have made the access a trap.
    if (declarer == user
        || user.nestHost() == 0
        || user.nestHost() != declarer.nestHost()
        || Origins.isOfTheJdk(user.mirror())) {
      return false;
    }
    String name = site.memberName();
    return site.isFieldAccess()
        ? Objects.requireNonNull(declarer.field(name, site.descriptor())).isPrivate()
        : Objects.requireNonNull(declarer.method(name, site.descriptor())).isPrivate();
  }

  private static boolean needsExport(Class<?> type, Class<?> user) {
    Module from = type.getModule();
    Module to = user.getModule();
    if (from == to || (Origins.isOfTheJdk(type) && Origins.isOfTheJdk(user))) {
      return false;
    }
    if (Origins.isOfTheJdk(type) && type.getName().startsWith("java.")) {
      // Other modules have such packages that they do not export.
      return from != Object.class.getModule();
    }
    return to.isNamed() || from.isNamed();
  }

  private VmClass declarerOf(VmSite site, Class<?> type) throws Refusal {
    String name = site.memberName();
    VmClass named = naming.vm.classOf(type);
    List<VmClass> searched = new ArrayList<>();
    VmClass declarer = declarerOf(named, name, site.descriptor(), site.isFieldAccess(), searched);
    if (declarer == null && site.isCall() && type.isInterface()) {
      declarer =
          declarerOf(naming.vm.classOf(Object.class), name, site.descriptor(), false, searched);
    }
    if (declarer != null) {
      return declarer;
    }
    // The VM's adapters, which only lambda forms can call, take any descriptor.
    if (type == MethodHandle.class && name.startsWith("linkTo")) {
      return named;
    }
    throw new Refusal(Reason.UNTRACED, "it refers to a member that no class declares");
  }

  /** A field is looked for in interfaces before the superclass, and a method after it. */
  private static @Nullable VmClass declarerOf(
      VmClass type, String name, String descriptor, boolean isField, List<VmClass> searched) {
    if (type.isAmong(searched)) {
      return null;
    }
    searched.add(type);
    if (isField ? type.field(name, descriptor) != null : type.method(name, descriptor) != null) {
      return type;
    }
    List<VmClass> supertypes = type.supertypes();
    if (isField && type.mirror().getSuperclass() != null) {
      supertypes.add(supertypes.removeFirst());
    }
    for (VmClass supertype : supertypes) {
      VmClass declarer = declarerOf(supertype, name, descriptor, isField, searched);
      if (declarer != null) {
        return declarer;
      }
    }
    return null;
  }
}
