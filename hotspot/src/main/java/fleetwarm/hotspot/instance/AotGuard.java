package fleetwarm.hotspot.instance;

import static fleetwarm.hotspot.instance.ClassPath.field;
import static fleetwarm.hotspot.instance.ClassPath.read;
import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.hotspot.machine.Raw;
import java.io.File;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.lang.module.ResolvedModule;
import java.net.URI;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.jar.JarFile;
import jdk.internal.loader.BuiltinClassLoader;
import jdk.internal.loader.Resource;
import jdk.internal.loader.URLClassPath;
import org.jspecify.annotations.Nullable;

/**
 * The JVM takes a class from an AOT cache without opening its jar, though main may have replaced
 * that jar. Before each class this opens what plain java would. If a file has changed by then, it
 * turns the cache off. Once all jars are open it is done, since they are never opened anew.
 *
 * <p>It runs on the service's threads, within class loading, and so takes no lock of its own.
 */
final class AotGuard {
  private static final long LOCKS =
      Raw.UNSAFE.objectFieldOffset(ClassLoader.class, "parallelLockMap");

  private final BuiltinClassLoader loader;
  private final URLClassPath path;
  private final CachedJars jars;
  private final Map<String, Object> locks;
  private final MadeClasses made;
  private final Collection<?> opened;
  private final Collection<?> unopened;
  private final Map<?, ?> packagesOfModules;

  /** By package, the modules whose jars have not been opened. */
  private final Map<String, ResolvedModule> waiting = new ConcurrentHashMap<>();

  /** How far the class path had been opened at the last check. */
  private volatile long checked = -1;

  @SuppressWarnings("unchecked")
  private AotGuard(BuiltinClassLoader loader, URLClassPath path, CachedJars jars) {
    this.loader = loader;
    this.path = path;
    this.jars = jars;
    locks = (Map<String, Object>) Raw.UNSAFE.getReference(loader, LOCKS);
    made = new MadeClasses(loader, locks);
    opened = field(path, "loaders");
    unopened = field(path, "unopenedUrls");
    packagesOfModules =
        (Map<?, ?>) read(BuiltinClassLoader.class, BuiltinClassLoader.class, "packageToModule");
    for (ResolvedModule module : ModuleLayer.boot().configuration().modules()) {
      Optional<URI> location = module.reference().location();
      if (location.isPresent() && "file".equals(location.get().getScheme())) {
        for (String name : module.reference().descriptor().packages()) {
          waiting.put(name, module);
        }
      }
    }
  }

  /** Call it before main. Returns null if it has turned the cache off. */
  static @Nullable CachedJars start(File key, BuiltinClassLoader loader, URLClassPath path) {
    try {
      CachedJars jars = new CachedJars(key);
      AotGuard guard = new AotGuard(loader, path, jars);
      OtherAgents.keepFromTheCache();
      if (jars.count() == 1 && path.getURLs().length == 1 && guard.waiting.isEmpty()) {
        // It has the main class, so plain java opens it now.
        var unused = path.getResource(JarFile.MANIFEST_NAME);
        guard.check(0, null);
      } else {
        Raw.UNSAFE.putReferenceVolatile(loader, LOCKS, new Locks(guard));
      }
      return jars;
    } catch (IOException | RuntimeException | LinkageError e) {
      turnCacheOff(String.valueOf(e.getMessage()));
      return null;
    }
  }

  private void beforeLoading(@Nullable String name) {
    if (name == null || made.has(name)) {
      return;
    }
    String entry = name.replace('.', '/').concat(".class");
    String inPackage = name.substring(0, Math.max(0, name.lastIndexOf('.')));
    ResolvedModule module = waiting.get(inPackage);
    boolean inFolder = false;
    if (module != null) {
      open(module, entry);
    } else if (!packagesOfModules.containsKey(inPackage)) {
      Resource found = path.getResource(entry);
      inFolder =
          jars.hasFolders() && found != null && found.getCodeSourceURL().getPath().endsWith("/");
    }
    long progress;
    synchronized (path) {
      progress = (long) opened.size() << Integer.SIZE | unopened.size();
    }
    if (module != null || inFolder || progress != checked) {
      check(progress, module);
    }
  }

  private void open(ResolvedModule module, String entry) {
    try {
      var unused = loader.findResource(module.name(), entry);
    } catch (IOException e) {
      // Then the jar has changed, which the check finds.
    }
  }

  /** Other threads pass a jar unchecked only when this has ended. */
  private void check(long progress, @Nullable ResolvedModule module) {
    File changed = jars.changed();
    if (changed != null) {
      turnCacheOff(changed + " has changed");
    }
    checked = progress;
    if (module != null) {
      for (String name : module.reference().descriptor().packages()) {
        waiting.remove(name);
      }
    }
    if (changed != null || ((int) progress == 0 && waiting.isEmpty() && !jars.hasFolders())) {
      Raw.UNSAFE.putReferenceVolatile(loader, LOCKS, locks);
    }
  }

  /** With any jar added to the boot path, the JVM takes only the JDK's classes from its cache. */
  private static void turnCacheOff(String why) {
    File engine = (File) ((Supplier<?>) AotGuard.class.getClassLoader()).get();
    if (!BootPath.append(new File(engine.getParentFile(), "boot/agent.jar"))) {
      throw new IllegalStateException("cannot turn off the AOT cache, though " + why);
    }
    new PrintStream(new FileOutputStream(FileDescriptor.err), true, UTF_8)
        .println(
            "fleetwarm: going on without the AOT cache: "
                + why
                + ". Change no jar while the service starts.");
  }

  /** A loader asks this map for a class's lock before it looks for the class. */
  @SuppressWarnings("serial")
  private static final class Locks extends ConcurrentHashMap<String, Object> {
    private final AotGuard guard;

    private Locks(AotGuard guard) {
      this.guard = guard;
    }

    @Override
    public @Nullable Object putIfAbsent(String name, Object lock) {
      guard.beforeLoading(name);
      return guard.locks.putIfAbsent(name, lock);
    }
  }
}
