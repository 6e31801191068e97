import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import java.util.function.IntFunction;

/**
 * One thread's load of a class hangs and then fails, as over a network. Another's succeeds
 * meanwhile.
 */
public class Late {
  static final CountDownLatch HANGS = new CountDownLatch(1);
  static final CountDownLatch TIMES_OUT = new CountDownLatch(1);

  static class Loader extends URLClassLoader {
    static {
      registerAsParallelCapable();
    }

    Loader(URL url) {
      super(new URL[] {url});
    }

    @Override
    public Class<?> loadClass(String name) throws ClassNotFoundException {
      if (name.equals("Discount") && Thread.currentThread().getName().equals("once")) {
        HANGS.countDown();
        try {
          TIMES_OUT.await();
        } catch (InterruptedException e) {
          Thread.currentThread().interrupt();
        }
        throw new ClassNotFoundException(name);
      }
      return super.loadClass(name);
    }
  }

  @SuppressWarnings("unchecked")
  public static void main(String[] args) throws Exception {
    ClassLoader loader = new Loader(Path.of(args[0]).toUri().toURL());
    IntFunction<String> prices =
        (IntFunction<String>) loader.loadClass("Prices").getConstructor().newInstance();
    Thread first = new Thread(() -> prices.apply(1), args[2]);
    first.start();
    if (args[2].equals("once")) {
      HANGS.await();
    }
    Class.forName("Discount", true, loader);
    // Shared code waits until the literals that it holds are interned.
    "discounted".intern();
    "NoClassDefFoundError".intern();
    for (int i = 0, n = Integer.parseInt(args[1]); i < n; i++) {
      prices.apply(i < 20 ? 0 : i & 1);
    }
    System.in.read();
    TIMES_OUT.countDown();
    first.join();
    System.out.println(prices.apply(1));
  }
}
