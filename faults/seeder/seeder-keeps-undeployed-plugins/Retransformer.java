import java.lang.instrument.Instrumentation;

/** An agent that has a class transformed anew twice a second. */
public class Retransformer {
  static class Probe {}

  public static void premain(String option, Instrumentation instrumentation) {
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              try {
                while (true) {
                  Thread.sleep(500);
                  instrumentation.retransformClasses(Probe.class);
                }
              } catch (Exception e) {
                throw new IllegalStateException(e);
              }
            });
  }
}
