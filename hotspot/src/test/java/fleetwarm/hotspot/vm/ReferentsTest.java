package fleetwarm.hotspot.vm;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.List;
import jdk.internal.loader.BootLoader;
import org.junit.jupiter.api.Test;

class ReferentsTest {
  @Test
  void of_whileZgcClearsReferences_keepsWhatItGives() throws IOException {
    Process jvm =
        new ProcessBuilder(
                System.getProperty("java.home") + "/bin/java",
                "-XX:+UseZGC",
                "-Xmx128m",
                "-XX:ActiveProcessorCount=2",
                "-XX:SoftRefLRUPolicyMSPerMB=0",
                "--add-exports=java.base/jdk.internal.loader=ALL-UNNAMED",
                "--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                Gleaner.class.getName())
            .redirectErrorStream(true)
            .start();

    assertThat(new String(jvm.getInputStream().readAllBytes(), UTF_8))
        .endsWith("some were cleared, and 0 of those are held\n");
  }

  /** Reads soft references all through a collection, and holds what it gets. */
  static final class Gleaner {
    private static final int REFERENCES = 50_000;
    private static final int ROUNDS = 5;

    private Gleaner() {}

    public static void main(String[] arguments) throws InterruptedException {
      BootLoader.loadLibrary("instrument"); // As any agent has. The JVM is found through it.
      long cleared = 0;
      long clearedButHeld = 0;
      for (int round = 0; round < ROUNDS || cleared == 0; round++) {
        List<SoftReference<Object>> references = new ArrayList<>();
        for (int i = 0; i < REFERENCES; i++) {
          references.add(new SoftReference<>(new Object()));
        }
        Object[] held = new Object[REFERENCES];
        Thread collector = new Thread(System::gc);
        collector.start();
        for (int i = 0; i < REFERENCES / 2 && collector.isAlive(); i++) {
          held[i] = Referents.of(references.get(i));
          for (long startNs = System.nanoTime(); System.nanoTime() - startNs < 5_000; ) {
            Thread.onSpinWait();
          }
        }
        collector.join();
        for (int i = 0; i < REFERENCES; i++) {
          if (references.get(i).refersTo(null)) {
            cleared++;
            clearedButHeld += held[i] == null ? 0 : 1;
          }
        }
      }
      System.out.println("some were cleared, and " + clearedButHeld + " of those are held");
    }
  }
}
