package fleetwarm.hotspot.capture;

import fleetwarm.hotspot.capture.Refusal.Reason;
import fleetwarm.hotspot.claims.Exported;
import fleetwarm.hotspot.claims.Nestmates;
import fleetwarm.hotspot.claims.Visible;
import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.names.AtSite;
import fleetwarm.hotspot.names.Name;
import fleetwarm.hotspot.vm.Bytecode;
import fleetwarm.hotspot.vm.Bytecode.Caught;
import fleetwarm.hotspot.vm.Descriptors;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmLoader;
import fleetwarm.hotspot.vm.VmMethod;
import fleetwarm.hotspot.vm.VmProcedure;
import fleetwarm.hotspot.vm.VmSite;
import java.lang.invoke.MethodHandle;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Claims that names in a class file stand for the same classes in an instance, and that resolving
 * them would succeed there: loaders give them, modules export them, nests admit them, and two
 * loaders agree on them.
 *
 * <p>It looks for a class where C2 does: in the pool, and then in what the VM has noted of the
 * loader. Only C2's own record can show that a name needs no claim. See journal/unclaimed-facts.md.
 */
final class Resolution {
  private static final long ACCESS = accessCheck();

  private final Naming naming;

  Resolution(Naming naming) {
    this.naming = naming;
  }

  /** Claims the class that an instruction names, or its elements' class. Null for an array. */
  @Nullable Class<?> type(VmSite site, VmClass user, Name method) throws Refusal {
    String name = site.className();
    List<String> names = name.startsWith("[") ? Descriptors.namesIn(name) : List.of(name);
    if (name.isEmpty() || names.isEmpty()) {
      return null;
    }
    Class<?> pooled = site.resolvedClass();
    Class<?> type = pooled;
    if (pooled != null && mayComeFromAnArchive(names.getFirst(), pooled, user)) {
      naming.reach(new AtSite(AtSite.Linkage.CLASS, method, site.bci), pooled);
    } else {
      type = asked(names.getFirst(), user);
    }
    return name.startsWith("[") ? null : type;
  }

  /** The same for a handler. */
  void type(Caught caught, VmClass user) throws Refusal {
    if (caught.resolved() != null && mayComeFromAnArchive(caught.name(), caught.resolved(), user)) {
      throw new Refusal(Reason.UNTRACED, "it catches a class that only an archive has resolved");
    }
    asked(caught.name(), user);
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
      if (naming.seenAt(method.holder.loader().bound(name)) == null) {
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
      claimNest(user, declarer);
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

  /** An archive resolves the names of supertypes with no loader, and with no check of access. */
  private static boolean mayComeFromAnArchive(String name, Class<?> pooled, VmClass user) {
    VmLoader loader = user.loader();
    return !user.refersTo(pooled)
        && !((loader.asked(name) == pooled || loader.delegates(pooled))
            && Exported.isExported(pooled, user.mirror()));
  }

  /** For a name that running the code would ask the loader for, and check the access to. */
  private @Nullable Class<?> asked(String name, VmClass user) throws Refusal {
    if (user.mirror().isHidden() && user.isCalled(name)) {
      return user.mirror();
    }
    Class<?> type = type(name, user.loader(), true);
    for (VmClass ancestor :
        type == null
            ? List.<VmClass>of()
            : user.lineage(/* withBuiltIn= */ !user.loader().isBuiltIn())) {
      if (!ancestor.refersTo(type) && ancestor.isCalled(name)) {
        throw new Refusal(Reason.UNTRACED, "an archive could give a supertype in a class's place");
      }
    }
    if (type != null
        && needsExport(type, user.mirror())
        && (Exported.isExported(type, user.mirror()) || isAccessible(type, user))) {
      naming.claim(new Exported(naming.of(type), naming.of(user.mirror())));
    }
    return type;
  }

  /** The VM's own verdict, which is C2's. It hears of a new export before the module does. */
  private static boolean isAccessible(Class<?> type, VmClass user) {
    long from = VmClass.addressOf(user.mirror());
    return (int) Native.run(ACCESS, type, null, from, VmClass.addressOf(type)) == 0;
  }

  private static long accessCheck() {
    VmProcedure vm = new VmProcedure();
    vm.give(vm.code.call(Unexported.REFLECTION_VERIFY_CLASS_ACCESS, vm.a, vm.b, Word.ZERO));
    return vm.finish();
  }

  private @Nullable Class<?> type(String name, VmLoader loader, boolean asks) throws Refusal {
    Class<?> type = naming.seenAt(loader.bound(name));
    type = type != null || asks ? type : namesake(name, loader);
    if (type != null && (asks || naming.isTrusted(type))) {
      Name named = naming.of(type);
      boolean sure = isTheJdks(name) && (!asks || loader.isBuiltIn());
      if (!sure && !loader.refersTo(type.getClassLoader())) {
        naming.claim(new Visible(named, naming.of(loader), asks && loader.asked(name) != null));
      }
    }
    return type;
  }

  /**
   * For a descriptor, C2 may have had a class by a constraint that has since gone with another
   * loader. So any class of that name in its record counts. No instruction links by a constraint.
   */
  private @Nullable Class<?> namesake(String name, VmLoader loader) throws Refusal {
    Class<?> found = null;
    for (Class<?> type : naming.seenAs(name)) {
      if (isTheJdks(name) || loader.delegates(type)) {
        found = type;
      } else if (naming.isTrusted(type)) {
        throw new Refusal(Reason.UNTRACED, "C2 may have trusted a class that a loader lacks");
      }
    }
    return found;
  }

  /** The JDK's loaders are sure to find a nest's host, whose shape lists the members. */
  private void claimNest(VmClass user, VmClass declarer) throws Refusal {
    if (Origins.isOfTheJdk(user.mirror())) {
      naming.of(VmClass.mirrorAt(user.nestHost()));
    } else {
      naming.claim(new Nestmates(naming.of(user.mirror()), naming.of(declarer.mirror())));
    }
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
    if (declarer == user || user.nestHost() == 0 || user.nestHost() != declarer.nestHost()) {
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
    if (from == to) {
      return false;
    }
    if (Origins.isOfTheJdk(type) && type.getName().startsWith("java.")) {
      // Other modules have such packages that they do not export.
      return from != Object.class.getModule();
    }
    return to.isNamed() || from.isNamed();
  }

  private VmClass declarerOf(VmSite site, Class<?> type) throws Refusal {
    VmClass named = naming.vm.classOf(type);
    VmClass declarer = findDeclarer(site, named, naming.vm);
    if (declarer != null) {
      return declarer;
    }
    // The VM's adapters, which only lambda forms can call, take any descriptor.
    if (type == MethodHandle.class && site.memberName().startsWith("linkTo")) {
      return named;
    }
    throw new Refusal(Reason.UNTRACED, "it refers to a member that no class declares");
  }

  /** The class that declares an instruction's member, as seen from a class; or null. */
  static @Nullable VmClass findDeclarer(VmSite site, VmClass from, Vm vm) {
    String name = site.memberName();
    List<VmClass> searched = new ArrayList<>();
    VmClass declarer = declarerOf(from, name, site.descriptor(), site.isFieldAccess(), searched);
    return declarer == null && site.isCall() && from.mirror().isInterface()
        ? declarerOf(vm.classOf(Object.class), name, site.descriptor(), false, searched)
        : declarer;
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
