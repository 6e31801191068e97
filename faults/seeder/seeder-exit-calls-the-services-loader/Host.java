import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;

/**
 * Runs a plugin and closes it. Its loader complains of later use, as a stopped web application's
 * does.
 */
public class Host {
  static class Loader extends URLClassLoader {
    volatile boolean stopped;

    Loader(URL url) {
      super(new URL[] {url});
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
      if (stopped) {
        System.out.println("illegal access to " + name + " by " + Thread.currentThread().getName());
        throw new ClassNotFoundException(name);
      }
      return super.findClass(name);
    }
  }

  static Loader loader;

  public static void main(String[] args) throws Exception {
    loader = new Loader(Path.of("plugin").toUri().toURL());
    loader.loadClass("Plugin").getMethod("run", int.class).invoke(null, Integer.parseInt(args[0]));
    loader.stopped = true;
    System.out.println("stopped");
  }
}
