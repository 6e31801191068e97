package fleetwarm.hotspot.instance;

import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.wire.Wire;
import java.io.File;
import java.lang.instrument.Instrumentation;
import java.net.URL;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import jdk.internal.loader.BuiltinClassLoader;
import jdk.internal.loader.URLClassPath;
import org.jspecify.annotations.Nullable;

/**
 * The JVM puts an agent's jar at the end of the service's class path, and its search for the
 * agent's class opens every jar on the way and drops the absent ones for good. Plain java opens a
 * jar only when a search of the service's reaches it, and main may have fetched or updated it by
 * then.
 */
final class ClassPath {
  private static final String AGENT = "/agent.jar";
  private static final String BOOT_AGENT = "/boot" + AGENT;

  private ClassPath() {}

  /** Undoes both. Call it before main, once the agent's own classes are loaded. */
  static void rewind(@Nullable Instrumentation instrumentation) {
    Wire.openInternals(instrumentation);
    if (instrumentation != null
        && ClassLoader.getSystemClassLoader() instanceof BuiltinClassLoader loader) {
      takeAgentOff(loader, (URLClassPath) read(loader, BuiltinClassLoader.class, "ucp"));
    }
  }

  private static void takeAgentOff(BuiltinClassLoader loader, URLClassPath path) {
    List<URL> urls = field(path, "path");
    if (!urls.isEmpty() && urls.getLast().getPath().endsWith(BOOT_AGENT)) {
      leaveBootPath(loader);
    }
    if (urls.isEmpty() || !urls.getLast().getPath().endsWith(AGENT)) {
      return;
    }
    // An agent before ours has had the same search, as under plain java. The JDK may have dropped
    // entries.
    if (urls.size() > givenEntries() + 1) {
      forget(path, urls.getLast());
      return;
    }
    // The jars are left to the collector, as a thread of another agent's may be reading one.
    synchronized (path) {
      ClassPath.<List<?>>field(path, "loaders").clear();
      ClassPath.<Map<?, ?>>field(path, "lmap").clear();
      Collection<URL> unopened = field(path, "unopenedUrls");
      urls.removeLast();
      unopened.clear();
      for (URL url : urls) {
        unopened.add(url);
      }
    }
  }

  private static void forget(URLClassPath path, URL jar) {
    synchronized (path) {
      ClassPath.<List<?>>field(path, "path").removeLast();
      dropAgent(ClassPath.<Collection<URL>>field(path, "unopenedUrls").iterator());
      Map<String, ?> opened = field(path, "lmap");
      for (String name : opened.keySet().toArray(new String[0])) {
        if (name.endsWith(jar.getFile())) {
          ClassPath.<List<?>>field(path, "loaders").remove(opened.remove(name));
        }
      }
    }
  }

  /** The VM has its own list for classes. This one would show our jar among the resources. */
  private static void leaveBootPath(BuiltinClassLoader loader) {
    Object platform = read(loader, BuiltinClassLoader.class, "parent");
    Object boot = read(platform, BuiltinClassLoader.class, "parent");
    if (read(boot, BuiltinClassLoader.class, "ucp") instanceof URLClassPath path) {
      Collection<URL> unopened = field(path, "unopenedUrls");
      List<URL> urls = field(path, "path");
      synchronized (unopened) {
        dropAgent(unopened.iterator());
        dropAgent(urls.iterator());
      }
      if (urls.isEmpty()) {
        long field = Raw.UNSAFE.objectFieldOffset(BuiltinClassLoader.class, "ucp");
        Raw.UNSAFE.putReferenceVolatile(boot, field, null);
      }
    }
  }

  private static void dropAgent(Iterator<URL> urls) {
    while (urls.hasNext()) {
      if (urls.next().getPath().endsWith("/hotspot" + AGENT)) {
        urls.remove();
      }
    }
  }

  private static int givenEntries() {
    String given = System.getProperty("java.class.path", "");
    boolean hasNone = given.isEmpty() && System.getProperty("jdk.module.main") != null;
    return hasNone ? 0 : given.split(File.pathSeparator, -1).length;
  }

  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
  static <T> T field(URLClassPath path, String name) {
    return (T) read(path, URLClassPath.class, name);
  }

  static Object readStatic(String classOfBase, String field) {
    Class<?> holder = Class.forName(Object.class.getModule(), classOfBase);
    return read(holder, holder, field);
  }

  static Object read(Object holder, Class<?> type, String field) {
    return Raw.UNSAFE.getReference(holder, Raw.UNSAFE.objectFieldOffset(type, field));
  }
}
