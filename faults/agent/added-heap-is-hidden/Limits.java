import com.sun.management.GarbageCollectorMXBean;
import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.nio.ByteBuffer;

/** Prints each limit of its memory that a service can ask for, and checks them in a full heap. */
public class Limits {
  static final Runtime RUNTIME = Runtime.getRuntime();
  static Object[] held;

  static void printLimits() {
    System.out.println(RUNTIME.maxMemory() + " of which committed " + RUNTIME.totalMemory());
    System.out.println(ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getMax());
    for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
      if (pool.getType() == MemoryType.HEAP) {
        System.out.println(pool.getName() + " " + pool.getUsage().getMax());
        System.out.println(pool.getPeakUsage().getMax() + " " + pool.getCollectionUsage().getMax());
      }
    }
    var flags = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    for (String flag : "MaxHeapSize G1HeapRegionSize UseCompressedOops".split(" ")) {
      System.out.println(flags.getVMOption(flag));
    }
    System.out.println(ManagementFactory.getRuntimeMXBean().getInputArguments());
  }

  static void fill() {
    long limit = RUNTIME.maxMemory();
    try {
      ByteBuffer.allocateDirect((int) limit + (2 << 20));
    } catch (OutOfMemoryError refused) {
      System.out.println(refused.getMessage().replaceFirst("allocated: [0-9]*, ", ""));
    }
    try {
      while (true) held = new Object[] {held, new byte[1 << 14]};
    } catch (OutOfMemoryError full) {
      for (int i = 0; i < 256; i++) held = (Object[]) held[0];
    }
    System.gc();
    System.out.println(RUNTIME.totalMemory() <= RUNTIME.maxMemory() && RUNTIME.freeMemory() >= 0);
    // Each of these throws if its amounts exceed its limit.
    ManagementFactory.getMemoryMXBean().getHeapMemoryUsage();
    for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
      pool.getUsage();
      pool.getPeakUsage();
      pool.getCollectionUsage();
    }
    for (var collector : ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class)) {
      collector.getLastGcInfo();
    }
  }

  public static void main(String[] args) {
    printLimits();
    if (RUNTIME.maxMemory() < 100 << 20) fill();
  }
}
