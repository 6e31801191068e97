import java.lang.management.ManagementFactory;
import java.util.spi.ToolProvider;
import javax.management.NotificationEmitter;

/** Logs each collection, as many servers do, and says so if that is long after its exit. */
public class Job {
  static volatile long exitNs = Long.MAX_VALUE;

  public static void main(String[] args) throws Exception {
    for (var collector : ManagementFactory.getGarbageCollectorMXBeans()) {
      ((NotificationEmitter) collector)
          .addNotificationListener((note, unused) -> log(), null, null);
    }
    ToolProvider javac = ToolProvider.findFirst("javac").orElseThrow();
    for (int i = 0; i < 30; i++) javac.run(System.out, System.err, "-d", "made", "Job.java");
    System.out.println("done");
    exitNs = System.nanoTime();
    System.exit(0);
  }

  static void log() {
    if (System.nanoTime() - 1_000_000_000 > exitNs)
      System.out.println("the listener ran over a second after the exit");
  }
}
