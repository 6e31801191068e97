import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;

/** Loads a plugin from a folder, and runs it. */
public class Host {
  public static void main(String[] args) throws Exception {
    URLClassLoader loader = new URLClassLoader(new URL[] {Path.of(args[0]).toUri().toURL()});
    loader.loadClass("Gates").getMethod("run", int.class).invoke(null, Integer.parseInt(args[1]));
  }
}
