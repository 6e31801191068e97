import java.io.File;
import java.lang.ref.WeakReference;
import java.net.URL;
import java.net.URLClassLoader;
import java.util.function.IntPredicate;

/** Arguments: the number of calls before the input ends, and whose orders the plugin is to get. */
public class Host {
  public interface Rush {}

  /** To implement this binds a plugin's loader to the host's orders for good. */
  public interface Rule {
    boolean isRush(Order order);
  }

  public static void main(String[] args) throws Exception {
    Rule rule = (Rule) make(loaderOf("rule", Host.class.getClassLoader(), true), "Bound");
    ClassLoader loader = loaderOf("plugin", Host.class.getClassLoader(), args[1].equals("host"));
    IntPredicate plugin = (IntPredicate) make(loader, "Plugin");
    Object[] extension = {make(loaderOf("extension", loader, true), "Extension")};
    WeakReference<Class<?>> extended = new WeakReference<>(extension[0].getClass());
    for (int i = Integer.parseInt(args[0]); i > 0; i--) {
      plugin.test(args[1].equals("host") ? i % 2 : 0);
      rule.isRush(i % 2 == 0 ? null : new Order());
    }
    System.in.read();
    extension[0] = null;
    while (!extended.refersTo(null)) {
      System.gc();
    }
    System.gc();
    System.out.println("the plugin's order is a rush: " + plugin.test(1));
    System.out.println("the host's order is a rush: " + rule.isRush(new Order()));
  }

  static Object make(ClassLoader loader, String name) throws Exception {
    return loader.loadClass(name).getConstructor().newInstance();
  }

  static ClassLoader loaderOf(String folder, ClassLoader parent, boolean hasHostsOrders)
      throws Exception {
    return new URLClassLoader(new URL[] {new File(folder).toURI().toURL()}, parent) {
      @Override
      protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        if (!name.equals("Order")) {
          return super.loadClass(name, resolve);
        }
        return hasHostsOrders ? Order.class : findClass(name);
      }
    };
  }
}
