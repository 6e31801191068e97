import java.io.File;
import java.net.URL;
import java.net.URLClassLoader;

/** Arguments: the number of calls before the input ends, and whose rates the plugin is to get. */
public class Host {
  public abstract static class Base implements Rates {
    public abstract int price(int weight);

    public abstract int weigh(int parcels);
  }

  public static void main(String[] args) throws Exception {
    ClassLoader loader =
        new URLClassLoader(new URL[] {new File("plugin.jar").toURI().toURL()}) {
          @Override
          protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
            return name.equals("Rates") && args[1].equals("own")
                ? findClass(name)
                : super.loadClass(name, resolve);
          }
        };
    Base plugin = (Base) loader.loadClass("Express").getConstructor().newInstance();
    Class.forName("Rates", true, loader);
    for (int i = Integer.parseInt(args[0]); i > 0; i--) {
      plugin.price(i);
      plugin.weigh(i);
    }
    System.in.read();
    System.out.println("price of 100: " + plugin.price(100));
  }
}
