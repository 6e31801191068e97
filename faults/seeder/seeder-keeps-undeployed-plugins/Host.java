import java.lang.ref.WeakReference;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntUnaryOperator;

/** Replaces a plugin again and again, while G1 runs concurrent cycles that should unload it. */
public class Host {
  static final class Link {
    Link next;
  }

  static final List<WeakReference<ClassLoader>> versions = new ArrayList<>();
  static volatile boolean done;
  static Link live;
  static int sum;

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

  static void deployAndServe() {
    try (URLClassLoader loader =
        new URLClassLoader(new URL[] {Path.of("plugin").toUri().toURL()})) {
      versions.add(new WeakReference<>(loader));
      IntUnaryOperator price =
          (IntUnaryOperator) loader.loadClass("Price").getConstructor().newInstance();
      for (int round = 0; round < 10; round++) {
        sum += price.applyAsInt(10_000);
        Thread.sleep(20);
      }
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }

  public static void main(String[] args) throws Exception {
    fill(Integer.parseInt(args[0]));
    for (int i = 0; i < 10; i++) {
      deployAndServe();
    }
    List<WeakReference<ClassLoader>> first = List.copyOf(versions);
    Thread traffic =
        new Thread(
            () -> {
              while (!done) {
                deployAndServe();
              }
            });
    traffic.start();
    int cycles = 0;
    long loaded = first.size();
    long markingNs = 0;
    for (; cycles < 5 && loaded > 0; cycles++) {
      Thread.sleep(1000);
      long start = System.nanoTime();
      System.gc();
      markingNs += System.nanoTime() - start;
      loaded = first.stream().filter(version -> !version.refersTo(null)).count();
    }
    done = true;
    traffic.join();
    System.err.println(cycles + " cycles of " + markingNs / cycles / 1_000_000 + " ms each");
    System.out.println(loaded + " of the first 10 versions are still loaded");
  }
}
