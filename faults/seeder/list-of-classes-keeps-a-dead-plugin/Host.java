import java.io.ByteArrayOutputStream;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import javax.tools.ToolProvider;

/** A busy service that replaces its plugin now and then. It drops the old one first. */
public class Host {
  static volatile Class<?> plugin;

  static void deploy() throws Exception {
    try (var loader = new URLClassLoader(new URL[] {Path.of("plugin").toUri().toURL()})) {
      plugin = Class.forName("Plugin", true, loader);
    }
  }

  public static void main(String[] args) throws Exception {
    Runnable work =
        () -> {
          while (true) {
            var out = new ByteArrayOutputStream();
            ToolProvider.getSystemJavaCompiler().run(null, out, out, "-d", "made", args[1]);
          }
        };
    Thread.ofPlatform().daemon().start(work);
    long startNs = System.nanoTime();
    for (int n = 1; System.nanoTime() - startNs < Long.parseLong(args[0]) * 1_000_000_000; n++) {
      Thread.sleep(20);
      try {
        deploy();
      } catch (OutOfMemoryError e) {
        System.out.println(e);
        System.err.println(
            "deploy " + n + ", after " + (System.nanoTime() - startNs) / 1_000_000 + " ms");
        Runtime.getRuntime().halt(0);
      }
      plugin = null;
    }
    System.out.println("all deploys are done");
    Runtime.getRuntime().halt(0); // A seeder would compile for a while.
  }
}
