package fleetwarm.lab.measure;

import com.google.gson.JsonParser;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.List;

/**
 * The process of a {@link Gauge}: prints what a fixed piece of work costs, in nanoseconds of its
 * own CPU time, fifty times a second. That takes about 1% of its core.
 */
public final class GaugeWork {
  /** C1's code is the same in every process, and is never thrown away. C2's is neither. */
  static final List<String> JVM_OPTIONS =
      List.of("-XX:TieredStopAtLevel=1", "-Xbatch", "-XX:+UseSerialGC", "-Xmx32m");

  private static final int PAUSE_MS = 20;
  private static final int REHEARSALS = 1_000;
  private static final ThreadMXBean CLOCK = ManagementFactory.getThreadMXBean();
  private static final String TEXT =
      "{\"a\":[1,2.5,{\"b\":\"hello\",\"c\":null,\"d\":true}],\"key\":\"some longer text\"}";

  private GaugeWork() {}

  public static void main(String[] arguments) throws InterruptedException {
    long[] rehearsed = new long[REHEARSALS];
    Arrays.setAll(rehearsed, i -> timeWork());
    Arrays.sort(rehearsed);
    long leastNs = rehearsed[REHEARSALS / 2] / 3;
    while (!System.out.checkError()) {
      // The instance has emptied the core's caches meanwhile, so this feels memory as a service
      // does.
      long costNs = timeWork();
      // A virtual machine's clock of CPU time can stand still.
      if (costNs > leastNs) {
        System.out.println(costNs);
      }
      Thread.sleep(PAUSE_MS);
    }
  }

  private static long timeWork() {
    long startNs = CLOCK.getCurrentThreadCpuTime();
    String text = TEXT;
    for (int i = 0; i < 20; i++) {
      text = JsonParser.parseString(text).toString();
    }
    return CLOCK.getCurrentThreadCpuTime() - startNs;
  }
}
