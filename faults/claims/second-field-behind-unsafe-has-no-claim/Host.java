import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.function.Supplier;

/** Has a plugin say what kind of payment its order has. */
public class Host {
  public static class Card {}

  /** Interned, or an entry that has one would wait for that and never be judged. */
  static final String[] ANSWERS = {"by card", "not by card"};

  @SuppressWarnings("unchecked")
  public static void main(String[] args) throws Exception {
    ClassLoader loader = new URLClassLoader(new URL[] {Path.of(args[0]).toUri().toURL()});
    Supplier<String> order =
        (Supplier<String>) loader.loadClass("Order").getConstructor().newInstance();
    for (int i = 0, n = Integer.parseInt(args[1]); i < n; i++) {
      order.get();
    }
    System.in.read();
    System.out.println(order.get());
  }
}
