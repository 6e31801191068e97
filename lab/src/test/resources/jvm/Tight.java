import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodHandles.Lookup;
import java.lang.invoke.MethodHandles.Lookup.ClassOption;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import javax.tools.ToolProvider;

/** Runs javac, which has thousands of hot methods, beside as much ballast as it is told to hold. */
public class Tight {
  static final List<byte[]> KEPT = new ArrayList<>();
  static Object[] flood;

  public static void main(String[] arguments) throws Exception {
    for (int i = 0; i < Integer.getInteger("megabytes", 0) * 128; i++) {
      KEPT.add(new byte[8 << 10]);
    }
    for (int i = 0; i < Integer.getInteger("floods", 0); i++) {
      flood(0);
    }
    Driver.main(arguments);
  }

  static int compile(int i) {
    return ToolProvider.getSystemJavaCompiler()
        .run(null, null, null, "-d", "out" + ProcessHandle.current().pid(), "Job.java");
  }

  static int price(int i) {
    return i % 3 == 0 ? i * 31 : KEPT.size();
  }

  static int tax(int i) {
    return i / 5;
  }

  static class Bulk implements IntUnaryOperator {
    @Override
    public int applyAsInt(int i) {
      StringBuilder text = new StringBuilder().append(i).append(1L).append(1.0).append(true);
      return List.of(i, i + 1).hashCode() + List.of(i + 2L, i + 3L, text.append(i)).size();
    }
  }

  /** Has the JVM compile copies of a class, until a tenth of its code cache is left. */
  static boolean fillCodeCache(int i) throws Throwable {
    MemoryPoolMXBean cache =
        ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getName().equals("CodeCache"))
            .findAny()
            .orElseThrow();
    byte[] file = Tight.class.getResourceAsStream("Tight$Bulk.class").readAllBytes();
    while (cache.getUsage().getUsed() < 0.9 * cache.getUsage().getMax()) {
      Lookup copy = MethodHandles.lookup().defineHiddenClass(file, true, ClassOption.STRONG);
      IntUnaryOperator bulk =
          (IntUnaryOperator) copy.lookupClass().getDeclaredConstructor().newInstance();
      for (int call = 0; call < 300; call++) {
        bulk.applyAsInt(call);
      }
    }
    return true;
  }

  /** Leaves no byte free for a moment. */
  static boolean flood(int i) {
    long endNs = System.nanoTime();
    try {
      while (true) {
        flood = new Object[] {flood};
      }
    } catch (OutOfMemoryError full) {
      endNs = System.nanoTime() + 50_000_000;
    }
    while (System.nanoTime() < endNs) {
      // The agent's threads meet the full heap.
    }
    flood = null;
    return true;
  }
}
