package fleetwarm.lab.fuzz.jvm.host;

import java.lang.reflect.Method;
import java.util.List;
import jdk.test.whitebox.WhiteBox;

/**
 * Holds the programs back while an instance fetches and installs code, or they would be over before
 * it came. The property {@code pace} is "seeder" or "instance"; plain java has none.
 */
public final class Pace {
  /** The method whose code shows that the pack has come. Keep HotSpot's compilers off it. */
  public static final String HERALD = "herald";

  private static final int TOP_LEVEL = 4;
  private static final int HOT = 20_000;
  private static final long PAUSE_MS = 50;
  private static final long PATIENCE_NS = 120_000_000_000L;

  private final List<Thread> gates;

  private Pace(List<Thread> gates) {
    this.gates = gates;
  }

  static Pace start() throws NoSuchMethodException, InterruptedException {
    Method herald = Pace.class.getDeclaredMethod(HERALD);
    for (int i = 0; i < HOT; i++) {
      herald();
    }
    if (!"instance".equals(System.getProperty("pace"))) {
      return new Pace(List.of());
    }
    long startNs = System.nanoTime();
    while (new WhiteBox().getMethodCompilationLevel0(herald, false) != TOP_LEVEL) {
      if (System.nanoTime() - startNs > PATIENCE_NS) {
        throw new IllegalStateException("no cached code has come");
      }
      Thread.sleep(PAUSE_MS);
    }
    return new Pace(
        Thread.getAllStackTraces().keySet().stream()
            .filter(thread -> thread.getName().equals("fleetwarm-gate"))
            .toList());
  }

  void pause() throws InterruptedException {
    for (Thread gate : gates) {
      do {
        Thread.sleep(PAUSE_MS);
      } while (gate.getState() == Thread.State.RUNNABLE);
    }
  }

  /** C1 would keep a method for good that calls nothing. */
  private static boolean herald() {
    return Thread.interrupted();
  }
}
