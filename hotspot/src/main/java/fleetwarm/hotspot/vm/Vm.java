package fleetwarm.hotspot.vm;

import java.lang.instrument.Instrumentation;
import java.lang.invoke.MethodHandle;
import java.lang.ref.Reference;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import jdk.vm.ci.meta.JavaKind;
import jdk.vm.ci.meta.ResolvedJavaMethod;
import jdk.vm.ci.meta.ResolvedJavaType;
import org.jspecify.annotations.Nullable;

/** The running JVM: the way to its classes, loaders and methods. */
public final class Vm {
  private final Instrumentation instrumentation;
  private final Map<Long, VmClass> classes = new ConcurrentHashMap<>();
  private final List<VmLoader> loaders = new CopyOnWriteArrayList<>();
  private final Set<String> soughtLoaders = ConcurrentHashMap.newKeySet();

  public Vm(Instrumentation instrumentation) {
    this.instrumentation = instrumentation;
    loaders.add(new VmLoader(null, VmLoader.BOOT));
    loaders.add(new VmLoader(ClassLoader.getPlatformClassLoader(), VmLoader.PLATFORM));
    loaders.add(new VmLoader(ClassLoader.getSystemClassLoader(), VmLoader.APP));
  }

  /** Lets this module at the JDK's internals, and nobody else. Call it before all else here. */
  public static void open(Instrumentation instrumentation, Module jvmci) {
    Module own = Vm.class.getModule();
    open(
        instrumentation,
        Object.class.getModule(),
        Set.of("java.lang", "java.lang.invoke", "jdk.internal.misc", "jdk.internal.loader"),
        own);
    open(instrumentation, jvmci, jvmci.getPackages(), own);
  }

  /** Lets Graal at JVMCI, and this module at Graal. */
  public void openToCompiler(Module graal) {
    Module jvmci = JavaKind.class.getModule();
    open(instrumentation, Object.class.getModule(), Set.of("jdk.internal.misc"), graal);
    open(instrumentation, jvmci, jvmci.getPackages(), graal);
    open(instrumentation, graal, graal.getPackages(), Vm.class.getModule());
  }

  /** Boxing in any code counts on these. The guest cannot tell when they were filled. */
  public static void initializeBoxCaches() {
    for (String box : List.of("Byte", "Character", "Short", "Integer", "Long")) {
      Layout.MEMORY.ensureClassInitialized(Hidden.type("java.lang." + box + "$" + box + "Cache"));
    }
  }

  private static void open(
      Instrumentation instrumentation, Module module, Set<String> packages, Module to) {
    Map<String, Set<Module>> opens = new HashMap<>();
    for (String name : packages) {
      opens.put(name, Set.of(to));
    }
    instrumentation.redefineModule(module, Set.of(), opens, opens, Set.of(), Map.of());
  }

  /** The class as it is now. Not for arrays or primitives. It stays loaded from here on. */
  public VmClass classOf(Class<?> type) {
    if (type.isArray() || type.isPrimitive()) {
      throw new IllegalArgumentException(type + " has no members");
    }
    Long key = VmClass.addressOf(type);
    VmClass known = classes.get(key);
    if (known != null && known.isCurrent()) {
      return known;
    }
    VmClass read = new VmClass(this, type);
    if (known != null) {
      classes.put(key, read);
      return read;
    }
    return Objects.requireNonNullElse(classes.putIfAbsent(key, read), read);
  }

  /** The calls of a class's busiest method. Unlike {@link #classOf}, this lets it be unloaded. */
  public long mostCallsIn(Class<?> type) {
    VmClass passing = new VmClass(this, type);
    try {
      long most = 0;
      for (int i = 0; i < passing.methodCount(); i++) {
        most = Math.max(most, passing.method(i).calls());
      }
      return most;
    } finally {
      Reference.reachabilityFence(passing);
    }
  }

  public Class<?>[] loadedClasses() {
    return instrumentation.getAllLoadedClasses();
  }

  public VmLoader loaderOf(Class<?> type) {
    ClassLoader loader = type.getClassLoader();
    for (VmLoader known : loaders) {
      if (known.loader == loader) {
        return known;
      }
    }
    return admit(Objects.requireNonNull(loader));
  }

  private synchronized VmLoader admit(ClassLoader loader) {
    String label = VmLoader.labelOf(loader);
    VmLoader known = find(label);
    if (known != null) {
      return known.loader == loader ? known : new VmLoader(loader, VmLoader.TWIN);
    }
    VmLoader added = new VmLoader(loader, label);
    loaders.add(added);
    soughtLoaders.remove(label);
    return added;
  }

  /** The loader with a label. If there is none yet, {@link #seekLoaders} looks out for it. */
  public @Nullable VmLoader loader(String label) {
    VmLoader known = find(label);
    if (known == null) {
      soughtLoaders.add(label);
    }
    return known;
  }

  /**
   * Looks for the loaders that were asked for in vain. Returns false if there are none, and so no
   * walk over all classes was needed.
   */
  public boolean seekLoaders() {
    if (soughtLoaders.isEmpty()) {
      return false;
    }
    ClassLoader last = null;
    for (Class<?> type : loadedClasses()) {
      ClassLoader loader = type.getClassLoader();
      if (loader != null && loader != last && soughtLoaders.contains(VmLoader.labelOf(loader))) {
        admit(loader);
      }
      last = loader;
    }
    return true;
  }

  private @Nullable VmLoader find(String label) {
    for (VmLoader known : loaders) {
      if (known.label().equals(label)) {
        return known;
      }
    }
    return null;
  }

  /** The method that a method handle runs, or that one of its members stands for. */
  public @Nullable CallTarget targetOf(Object handleOrMember) {
    ResolvedJavaMethod target = mirrorOfTarget(handleOrMember);
    return target == null ? null : callTargetOf(target);
  }

  /** The class of the lambdas that a call site's appendix gives, or null if it gives none. */
  public @Nullable Class<?> lambdaMadeBy(Object appendix) {
    return VmHandles.hiddenClassMadeBy(appendix);
  }

  /** The target of a handle or member, as JVMCI has it. */
  public static @Nullable ResolvedJavaMethod mirrorOfTarget(Object handleOrMember) {
    Object member = VmHandles.memberOf(handleOrMember);
    return member == null ? null : VmHandles.targetOf(member);
  }

  /** Null for a method that an agent has replaced meanwhile. */
  public @Nullable CallTarget callTargetOf(ResolvedJavaMethod method) {
    Class<?> holder = mirrorOf(method.getDeclaringClass());
    long address = Natives.pointerOf(method);
    VmMethod declared = classOf(holder).methodAt(address);
    return declared == null && holder == MethodHandle.class && method.isNative()
        ? new CallTarget.Address(address)
        : declared;
  }

  public static Class<?> mirrorOf(ResolvedJavaType type) {
    return Natives.RUNTIME.getMirror(type);
  }
}
