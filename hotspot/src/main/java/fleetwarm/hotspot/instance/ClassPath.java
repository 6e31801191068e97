package fleetwarm.hotspot.instance;

import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.wire.Wire;
import java.io.File;
import java.lang.instrument.Instrumentation;
import java.net.URL;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import jdk.internal.loader.BuiltinClassLoader;
import jdk.internal.loader.URLClassPath;

/**
 * The JVM puts an agent's jar at the end of the service's class path, and its search for the
 * agent's class opens every jar on the way and drops the absent ones for good. Plain java opens a
 * jar only when a search of the service's reaches it, and main may have fetched or updated it by
 * then.
 */
final class ClassPath {
  private ClassPath() {}

  /** Undoes both. Call it before main, once the agent's own classes are loaded. */
  static void rewind(Instrumentation instrumentation) {
    Wire.openInternals(instrumentation);
    if (!(ClassLoader.getSystemClassLoader() instanceof BuiltinClassLoader loader)) {
      return;
    }
    URLClassPath path = (URLClassPath) read(loader, BuiltinClassLoader.class, "ucp");
    List<URL> urls = field(path, "path");
    // An agent before ours has had the same search, as under plain java.
    if (urls.size() != givenEntries() + 1 || !urls.getLast().getPath().endsWith("/agent.jar")) {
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

  private static int givenEntries() {
    String given = System.getProperty("java.class.path", "");
    boolean hasNone = given.isEmpty() && System.getProperty("jdk.module.main") != null;
    return hasNone ? 0 : given.split(File.pathSeparator, -1).length;
  }

  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
  private static <T> T field(URLClassPath path, String name) {
    return (T) read(path, URLClassPath.class, name);
  }

  private static Object read(Object holder, Class<?> type, String field) {
    return Raw.UNSAFE.getReference(holder, Raw.UNSAFE.objectFieldOffset(type, field));
  }
}
