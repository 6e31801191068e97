package fleetwarm.app.explain;

import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BiFunction;

/** Has the hotspot module print an entry of the stock JVM. That module needs a JDK 25. */
final class JvmListing {
  private static final int JDK = 25;

  private JvmListing() {}

  /**
   * Only on the stock JVM does a routine's name end with its loader, or a build have a heat map.
   */
  static boolean isFor(String routine) {
    return routine.matches("(?s).*\\)\\S+ in .+|heat map|hot code to come");
  }

  @SuppressWarnings("unchecked")
  static String of(byte[] payload, List<byte[]> claims) {
    int version = Runtime.version().feature();
    String name = version < JDK ? "hotspot-" + version + ".jar" : "hotspot.jar";
    Path jar =
        Path.of(System.getProperty("fleetwarm.launcher")).resolveSibling("lib/hotspot/" + name);
    if (version < JDK && !Files.exists(jar)) {
      return "This is code for the stock JVM. To read it, set JAVA_HOME to a JDK 25.\n";
    } else if (!Files.exists(jar)) {
      return "This is code for the stock JVM, and fleetwarm was built without a JDK 25.\n";
    }
    // That jar has its own copies of our classes, whose members have other names.
    try (var loader =
        new URLClassLoader(new URL[] {jar.toUri().toURL()}, ClassLoader.getPlatformClassLoader())) {
      Object listing =
          loader.loadClass("fleetwarm.hotspot.inspect.Listing").getConstructor().newInstance();
      return ((BiFunction<byte[], List<byte[]>, String>) listing).apply(payload, claims);
    } catch (IOException | ReflectiveOperationException e) {
      throw new LinkageError(jar + " is damaged", e);
    }
  }
}
