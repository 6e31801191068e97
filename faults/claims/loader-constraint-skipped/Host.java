import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.function.IntUnaryOperator;

/** Runs a plugin in a loader that looks in the plugin first, as servlet containers do. */
public class Host {
  public static void main(String[] args) throws Exception {
    ClassLoader loader =
        new URLClassLoader(new URL[] {Path.of("plugin").toUri().toURL()}) {
          @Override
          protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
            try {
              Class<?> known = findLoadedClass(name);
              return known != null ? known : findClass(name);
            } catch (ClassNotFoundException notInPlugin) {
              return super.loadClass(name, resolve);
            }
          }
        };
    var plugin = (IntUnaryOperator) loader.loadClass("Plugin").getConstructor().newInstance();
    boolean seeder = args.length > 0;
    for (int i = 0; i < (seeder ? 20_000 : 20); i++) {
      plugin.applyAsInt(seeder ? i % 2 : 0);
    }
    plugin.applyAsInt(3);
    System.in.read();
    if (seeder) {
      return;
    }
    try {
      System.out.println(plugin.applyAsInt(2));
    } catch (LinkageError e) {
      System.out.println(e.getClass().getName());
    }
  }
}
