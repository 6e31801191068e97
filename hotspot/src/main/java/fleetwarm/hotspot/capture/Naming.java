package fleetwarm.hotspot.capture;

import fleetwarm.claims.Claim;
import fleetwarm.claims.ClaimSet;
import fleetwarm.claims.ClaimTree;
import fleetwarm.hotspot.capture.Refusal.Reason;
import fleetwarm.hotspot.claims.ClassShape;
import fleetwarm.hotspot.claims.Identity;
import fleetwarm.hotspot.claims.Initialized;
import fleetwarm.hotspot.claims.Present;
import fleetwarm.hotspot.claims.SameBytecode;
import fleetwarm.hotspot.names.Adapter;
import fleetwarm.hotspot.names.ArrayOf;
import fleetwarm.hotspot.names.MethodName;
import fleetwarm.hotspot.names.Name;
import fleetwarm.hotspot.names.World;
import fleetwarm.hotspot.record.Compilation;
import fleetwarm.hotspot.vm.Bytecode;
import fleetwarm.hotspot.vm.LongMap;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmAdapters;
import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmLoader;
import fleetwarm.hotspot.vm.VmMethod;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The names of one entry's classes and methods, and its claims. To name a class is to claim it. */
final class Naming {
  final Vm vm;
  final Origins origins;
  private final ClaimTree<World> claims = new ClaimTree<>();
  private final LongMap<Name> names = new LongMap<>();
  private final LongMap<VmMethod> withBytecode = new LongMap<>();
  private final LongMap<Name> paths = new LongMap<>();
  private final RecordedClasses recorded;
  private final List<Class<?>> named = new ArrayList<>();
  private final Map<String, VmLoader> loaders = new HashMap<>();

  Naming(Compilation compilation, Vm vm, Origins origins) {
    this.vm = vm;
    this.origins = origins;
    recorded = new RecordedClasses(compilation.classes());
  }

  void claim(Claim<World> claim) {
    claims.add(claim);
  }

  /** The claims from here to {@link #endGroup} are likely to recur in other entries. */
  void beginGroup() {
    claims.enter();
  }

  void endGroup() {
    claims.exit();
  }

  ClaimSet<World> seal() {
    return claims.seal();
  }

  /** The class at an address if C2 looked at it, and otherwise null. */
  @Nullable Class<?> seenAt(long klass) {
    Compilation.Seen known = recorded.at(klass);
    return known == null ? null : known.type();
  }

  /** The classes with an internal name that C2 looked at, of whatever loader. */
  List<Class<?>> seenAs(String name) {
    return recorded.called(name);
  }

  /**
   * Tells whether C2 may have taken some value to be of a class, with no test in the code. It has
   * then made a type of the class, or of a subtype in its place. It makes none of a receiver that
   * only stands in a profile, nor of an interface in a descriptor. See journal/trusted-classes.md.
   */
  boolean isTrusted(Class<?> type) {
    return recorded.hasTyped(type);
  }

  /** The classes that have been named, without arrays. It grows. */
  List<Class<?>> named() {
    return named;
  }

  boolean canName(Class<?> type) {
    return type.isArray()
        ? canName(type.componentType())
        : origins.nameOf(type) != null || paths.get(VmClass.addressOf(type)) != null;
  }

  /**
   * Says that a path leads to a class. That becomes the name of a hidden class which has none, and
   * otherwise the two are claimed to be the same.
   */
  void reach(Name path, Class<?> type) throws Refusal {
    if (!canName(type) && type.isHidden() && origins.provenance.mayTravel(type)) {
      paths.put(VmClass.addressOf(type), path);
    }
    Name name = of(type);
    if (!name.equals(path)) {
      claim(new Identity(path, name));
    }
  }

  Name of(Class<?> type) throws Refusal {
    if (type.isPrimitive()) {
      return present(Objects.requireNonNull(origins.nameOf(type)));
    }
    long klass = VmClass.addressOf(type);
    Name name = names.get(klass);
    if (name == null) {
      name = type.isArray() ? ofArray(type) : ofClass(type);
      names.put(klass, name);
    }
    return name;
  }

  /** It makes no claim about the method itself. */
  Name of(VmMethod method) throws Refusal {
    Name name = names.get(method.address);
    if (name == null) {
      name =
          VmAdapters.isAdapter(method.intrinsic())
              ? new Adapter(method.intrinsic(), method.descriptor())
              : new MethodName(of(method.holder.mirror()), method.name(), method.descriptor());
      names.put(method.address, name);
    }
    return name;
  }

  /** The same for a method whose address the code holds. */
  Name bound(VmMethod method) throws Refusal {
    return withBytecode.get(method.address) != null ? of(method) : present(of(method));
  }

  /** Claims a method's instructions, and returns its name. */
  Name claimBytecode(VmMethod method, Bytecode code) throws Refusal {
    claim(new SameBytecode(of(method), code.digest()));
    withBytecode.put(method.address, method);
    return of(method);
  }

  boolean isNamed(Class<?> type) {
    return !type.isPrimitive() && names.get(VmClass.addressOf(type)) != null;
  }

  Name present(Name name) {
    claim(new Present(name));
    return name;
  }

  /** Claims that a class is initialized, if C2 may have relied on that. */
  void initialized(Class<?> type) throws Refusal {
    Compilation.Seen known = recorded.at(VmClass.addressOf(type));
    if (known != null && known.initialized()) {
      claim(new Initialized(of(type)));
    }
  }

  /** The label of a loader, which within one entry must not stand for its twin too. */
  String of(VmLoader loader) throws Refusal {
    VmLoader known = loaders.putIfAbsent(loader.label, loader);
    if (known != null ? known != loader : !origins.hasLabel(loader)) {
      throw new Refusal(Reason.GENERATED, "it needs a class loader that others cannot tell apart");
    }
    return loader.label;
  }

  private Name ofArray(Class<?> type) throws Refusal {
    if (!type.componentType().isPrimitive() && !VmClass.hasStableName(type.componentType())) {
      throw origins.refusalOf(type, false);
    }
    return present(new ArrayOf(of(type.componentType())));
  }

  private Name ofClass(Class<?> mirror) throws Refusal {
    Name name = origins.nameOf(mirror);
    name = name != null ? name : paths.get(VmClass.addressOf(mirror));
    if (name == null) {
      throw origins.refusalOf(mirror, isLikelyToSettle(mirror));
    }
    VmClass type = vm.classOf(mirror);
    claim(new ClassShape(name, type.shape()));
    named.add(mirror);
    for (VmClass ancestor : type.lineage(/* withBuiltIn= */ false)) {
      of(ancestor.loader());
    }
    return name;
  }

  /** A handle may have changed its form since C2 looked at it. It does so twice at most. */
  private static boolean isLikelyToSettle(Class<?> type) {
    return Origins.isLambdaForm(type);
  }
}
