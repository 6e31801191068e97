package fleetwarm.lab.fuzz.jvm.host;

import java.lang.reflect.Method;
import java.util.List;
import jdk.test.whitebox.WhiteBox;

/**
 * Holds the programs back while a seeder compiles, or an instance fetches and installs code, or
 * they would be over before it came. The property {@code pace} is "seeder", "instance", or
 * "compiling" for an instance that waits for its own compilers too. Plain java has none.
 */
public final class Pace {
  /** The method whose code shows that the pack has come. Keep an instance's compilers off it. */
  public static final String HERALD = "herald";

  private static final int TOP_LEVEL = 4;
  private static final int ANY_LEVEL = -1;
  private static final int HOT = 5_000;
  private static final long PAUSE_MS = 50;
  private static final long SEEDER_START_MS = 1_000;
  private static final long PATIENCE_NS = 120_000_000_000L;

  private final boolean compiles;
  private final List<Thread> gates;

  private Pace(boolean compiles, List<Thread> gates) {
    this.compiles = compiles;
    this.gates = gates;
  }

  static Pace start() throws NoSuchMethodException, InterruptedException {
    String pace = System.getProperty("pace");
    if (pace == null) {
      return new Pace(false, List.of());
    }
    Method herald = Pace.class.getDeclaredMethod(HERALD);
    long startNs = System.nanoTime();
    while (new WhiteBox().getMethodCompilationLevel0(herald, false) != TOP_LEVEL) {
      if (System.nanoTime() - startNs > PATIENCE_NS) {
        throw new IllegalStateException("no cached code has come");
      }
      heat();
      Thread.sleep(PAUSE_MS);
    }
    if (pace.equals("seeder")) {
      Thread.sleep(SEEDER_START_MS);
      return new Pace(true, List.of());
    }
    return new Pace(
        pace.equals("compiling"),
        Thread.getAllStackTraces().keySet().stream()
            .filter(thread -> thread.getName().equals("fleetwarm-gate"))
            .toList());
  }

  void pause() throws InterruptedException {
    while (compiles && new WhiteBox().getCompileQueueSize(ANY_LEVEL) > 0) {
      Thread.sleep(PAUSE_MS);
    }
    for (Thread gate : gates) {
      do {
        Thread.sleep(PAUSE_MS);
      } while (gate.getState() == Thread.State.RUNNABLE);
    }
  }

  private static void heat() {
    for (int i = 0; i < HOT; i++) {
      herald();
    }
  }

  /**
   * C1 would keep a method for good that calls nothing. The callee is native, as one with a profile
   * may bring claims on what only the programs load.
   */
  private static boolean herald() {
    return Thread.holdsLock(Pace.class);
  }
}
