package fleetwarm.hotspot.vm;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** A class loader, and the classes that it has defined so far. */
public final class VmLoader {
  public static final String BOOT = "boot";
  static final String PLATFORM = "platform";
  static final String APP = "app";

  /** The label of a loader that another one of the same kind and first class came before. */
  static final String TWIN = "twin";

  private static final long CLASSES = Hidden.offsetOf("java.lang.ClassLoader", "classes");
  private static final Hidden INITIATED = Hidden.of("java.lang.ClassLoader", "findLoadedClass0", 1);
  private static final Class<?> BUILT_IN = Hidden.type("jdk.internal.loader.BuiltinClassLoader");

  /** Spring Boot's loaders of a fat jar, since 3.2 and before. */
  private static final Set<String> QUIET_LOADERS =
      Set.of(
          "org.springframework.boot.loader.launch.LaunchedClassLoader",
          "org.springframework.boot.loader.LaunchedURLClassLoader");

  final @Nullable ClassLoader loader;
  private final String label;
  private final Map<String, Class<?>> defined = new HashMap<>();
  private final Set<String> missing = ConcurrentHashMap.newKeySet();
  private int seen;

  VmLoader(@Nullable ClassLoader loader, String label) {
    this.loader = loader;
    this.label = label;
  }

  /** What a loader that the guest made is called in every process: its kind and its first class. */
  static String labelOf(ClassLoader loader) {
    List<Class<?>> classes = classesOf(loader);
    synchronized (classes) {
      return classes.isEmpty()
          ? TWIN
          : loader.getClass().getName() + " of " + classes.get(0).getName();
    }
  }

  /**
   * Tells whether a loader only reads the build, so that the guest cannot tell when it was asked.
   * Any other is the guest's own code, which is never run from here.
   */
  public static boolean isQuiet(@Nullable ClassLoader loader) {
    return loader == null
        || BUILT_IN.isInstance(loader)
        || (QUIET_LOADERS.contains(loader.getClass().getName()) && isQuiet(loader.getParent()));
  }

  public String label() {
    return label;
  }

  public boolean isNameable() {
    return !label.equals(TWIN);
  }

  /** The class of that name which this loader has defined. The JDK's are loaded if need be. */
  public synchronized @Nullable Class<?> defined(String name) {
    if (loader == null) {
      return load(name);
    }
    catchUp();
    Class<?> type = defined.get(name);
    return type != null && VmClass.isLoaded(type) ? type : null;
  }

  /** The class that a name stands for in this loader's classes, loaded now if that is quiet. */
  public @Nullable Class<?> load(String name) {
    Class<?> type = loader == null ? null : (Class<?>) INITIATED.call(loader, name);
    if (type != null || !isQuiet(loader) || missing.contains(name)) {
      return type;
    }
    try {
      return Class.forName(name, false, loader);
    } catch (ClassNotFoundException | LinkageError e) {
      missing.add(name);
      return null;
    }
  }

  /** Tells whether the VM has noted that this loader resolves the class's name to it. */
  public boolean hasResolved(Class<?> type) {
    return loader != null && INITIATED.call(loader, type.getName()) == type;
  }

  /** The dynamic proxy class for exactly these interfaces, if this loader has defined it. */
  public synchronized @Nullable Class<?> proxyOf(Class<?>[] interfaces) {
    catchUp();
    Class<?> type = defined.get(proxyKey(interfaces));
    return type != null && VmClass.isLoaded(type) && Arrays.equals(type.getInterfaces(), interfaces)
        ? type
        : null;
  }

  private void catchUp() {
    if (loader == null) {
      return;
    }
    List<Class<?>> classes = classesOf(loader);
    synchronized (classes) {
      for (; seen < classes.size(); seen++) {
        Class<?> type = classes.get(seen);
        defined.putIfAbsent(
            VmClass.hasStableName(type) ? type.getName() : proxyKey(type.getInterfaces()), type);
      }
    }
  }

  private static String proxyKey(Class<?>[] interfaces) {
    return Arrays.toString(interfaces);
  }

  @SuppressWarnings("unchecked")
  private static List<Class<?>> classesOf(ClassLoader loader) {
    return (List<Class<?>>) Layout.MEMORY.getReference(loader, CLASSES);
  }
}
