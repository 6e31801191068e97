import java.lang.ref.WeakReference;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.Random;
import java.util.function.IntUnaryOperator;

/** Runs a plugin, drops it, and has G1 run concurrent cycles until the plugin is unloaded. */
public class Host {
  static final class Link {
    Link next;
  }

  static Link live;
  static ClassLoader deployed;

  /** Live data that is slow to mark: it stands in for a heap of some gigabytes. */
  static void fill(int count) {
    Link[] links = new Link[count];
    Random random = new Random(1);
    for (int i = 0; i < count; i++) {
      int other = random.nextInt(i + 1);
      links[i] = links[other];
      links[other] = new Link();
    }
    for (int i = 1; i < count; i++) {
      links[i - 1].next = links[i];
    }
    live = links[0];
  }

  static void run(String plugin, int calls) throws Exception {
    deployed = new URLClassLoader(new URL[] {Path.of("plugin").toUri().toURL()});
    IntUnaryOperator price =
        (IntUnaryOperator) deployed.loadClass(plugin).getConstructor().newInstance();
    for (int i = 0; i < calls; i++) {
      price.applyAsInt(i);
    }
  }

  public static void main(String[] args) throws Exception {
    run(args[0], Integer.parseInt(args[1]));
    System.in.read();
    if (args.length > 2) {
      fill(Integer.parseInt(args[2]));
      System.gc();
      WeakReference<ClassLoader> plugin = new WeakReference<>(deployed);
      deployed = null;
      int cycles = 0;
      long start = System.nanoTime();
      for (; cycles < 6 && !plugin.refersTo(null); cycles++) {
        System.gc();
      }
      System.err.println(
          cycles + " cycles of " + (System.nanoTime() - start) / cycles / 1_000_000 + " ms each");
      System.out.println(
          plugin.refersTo(null)
              ? "the plugin is unloaded"
              : "the plugin is still loaded after 6 cycles");
    }
  }
}
