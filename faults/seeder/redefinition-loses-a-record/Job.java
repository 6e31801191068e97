import java.lang.instrument.Instrumentation;

/** Makes many methods hot. It is its own agent, which may retransform an idle class meanwhile. */
public class Job {
  static Instrumentation instrumentation;

  static class Idle {}

  public static void premain(String options, Instrumentation given) {
    instrumentation = given;
  }

  public static void main(String[] args) throws Exception {
    // A seeder makes all code again that was asked for before it listened.
    Thread.sleep(4000);
    long endNs = System.nanoTime() + 5_000_000_000L;
    Runnable work =
        () -> {
          for (int i = 0; System.nanoTime() - endNs < 0; i++) {
            Steps.all(i);
          }
        };
    new Thread(work).start();
    while (args[0].equals("retransform") && System.nanoTime() - endNs < 0) {
      instrumentation.retransformClasses(Idle.class);
      Thread.sleep(1);
    }
  }
}
