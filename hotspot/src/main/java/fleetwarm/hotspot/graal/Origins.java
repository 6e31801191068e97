package fleetwarm.hotspot.graal;

import fleetwarm.hotspot.names.ClassName;
import fleetwarm.hotspot.names.LambdaAt;
import fleetwarm.hotspot.names.Name;
import fleetwarm.hotspot.names.ProxyOf;
import fleetwarm.hotspot.names.Routine;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmLoader;
import fleetwarm.hotspot.vm.VmMethod;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import jdk.vm.ci.meta.JavaKind;
import org.jspecify.annotations.Nullable;

/** Where each loaded class comes from, which says whether and how other processes can find it. */
public final class Origins {
  /** In the name of each class that the JDK makes for a lambda. */
  public static final String LAMBDA = "$$Lambda";

  private final Vm vm;
  private final Map<Class<?>, Optional<Routine>> lambdaSites = new ConcurrentHashMap<>();
  private final Map<Class<?>, Boolean> generated = new ConcurrentHashMap<>();

  public Origins(Vm vm) {
    this.vm = vm;
  }

  /** Tells whether a class is there only for the sake of sharing: ours, Graal's or JVMCI's. */
  public static boolean isOurs(Class<?> type) {
    ClassLoader loader = type.getClassLoader();
    return loader == Origins.class.getClassLoader()
        || loader == Origins.class.getClassLoader().getParent()
        || type.getModule() == JavaKind.class.getModule();
  }

  /** The name of a class by itself, or null if it can be found only by way of some object. */
  @Nullable Name nameOf(Class<?> type) {
    if (type.isPrimitive()) {
      return new ClassName(ClassName.PRIMITIVE, type.getName());
    }
    VmLoader loader = vm.loaderOf(type);
    if (isOurs(type) || !loader.isNameable()) {
      return null;
    }
    if (type.isHidden()) {
      return siteOf(type)
          .map(site -> new LambdaAt(site.lambda(-1, "").name(), site.bci()))
          .orElse(null);
    }
    if (VmClass.hasStableName(type)) {
      return new ClassName(loader.label(), type.getName());
    }
    List<Name> interfaces = Arrays.stream(type.getInterfaces()).map(this::nameOf).toList();
    return interfaces.contains(null) || loader.proxyOf(type.getInterfaces()) != type
        ? null
        : new ProxyOf(loader.label(), interfaces);
  }

  /**
   * Tells whether a library wrote this class while the service ran. Its name or its methods are
   * likely to differ in the next process, so code had better not bet on them.
   */
  boolean isGenerated(Class<?> type) {
    return !type.isHidden()
        && !type.isArray()
        && generated.computeIfAbsent(type, Origins::lacksClassFile);
  }

  private static boolean lacksClassFile(Class<?> type) {
    ClassLoader loader = type.getClassLoader();
    return !VmClass.hasStableName(type)
        || (loader != null
            && VmLoader.isQuiet(loader)
            && loader.getResource(type.getName().replace('.', '/') + ".class") == null);
  }

  /** The routine that a method is, or null if other processes could not find it. */
  public @Nullable Routine routineOf(VmMethod method) {
    Class<?> type = method.holder().mirror();
    if (nameOf(type) == null || isGenerated(type)) {
      return null;
    }
    Routine routine =
        type.isHidden()
            ? siteOf(type).orElseThrow().lambda(siteOf(type).orElseThrow().bci(), memberOf(method))
            : declared(method);
    return routine.equals(Routine.parse(routine.toString())) ? routine : null;
  }

  private Routine declared(VmMethod method) {
    Class<?> type = method.holder().mirror();
    return new Routine(vm.loaderOf(type).label(), type.getName(), memberOf(method), -1, "");
  }

  private static String memberOf(VmMethod method) {
    return method.name() + method.descriptor();
  }

  private Optional<Routine> siteOf(Class<?> hidden) {
    return lambdaSites.computeIfAbsent(hidden, this::findSite);
  }

  private Optional<Routine> findSite(Class<?> hidden) {
    int end = hidden.getName().lastIndexOf(LAMBDA);
    Class<?> host =
        end < 0 ? null : vm.loaderOf(hidden).defined(hidden.getName().substring(0, end));
    if (host == null || !VmClass.isLinked(host)) {
      return Optional.empty();
    }
    VmClass type = vm.classOf(host);
    for (int i = 0; i < type.methodCount(); i++) {
      VmMethod method = type.method(i);
      for (int bci : method.dynamicSites()) {
        Object appendix = Objects.requireNonNull(method.siteAt(bci)).appendix();
        if (appendix != null && vm.lambdaMadeBy(appendix) == hidden) {
          return Optional.of(declared(method).lambda(bci, ""));
        }
      }
    }
    return Optional.empty();
  }
}
