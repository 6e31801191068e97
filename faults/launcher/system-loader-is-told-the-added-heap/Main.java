import java.nio.ByteBuffer;
import java.util.Properties;
import java.util.TreeSet;

/**
 * Its system class loader notes the heap's limit and the settings, as a server's boot code does.
 */
public class Main {
  static long heap;
  static Properties settings;

  static void note() {
    heap = Runtime.getRuntime().maxMemory();
    settings = (Properties) System.getProperties().clone();
  }

  public static class Loader extends ClassLoader {
    public Loader(ClassLoader parent) {
      super(parent);
      if (Boolean.getBoolean("early")) note();
    }
  }

  public static void premain(String options) {
    note();
    System.out.println(
        java.lang.management.ManagementFactory.getRuntimeMXBean().getInputArguments());
  }

  public static void main(String[] a) throws Exception {
    if (!Boolean.getBoolean("early")) note();
    System.out.println("the heap's limit: " + heap);
    TreeSet<String> names = new TreeSet<>(settings.stringPropertyNames());
    names.removeIf(name -> !name.startsWith("fleetwarm"));
    System.out.println("settings of fleetwarm's: " + names);
    System.out.println("direct buffers: " + ByteBuffer.allocateDirect((int) heap).capacity());
  }
}
