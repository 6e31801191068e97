package fleetwarm.hotspot.vm;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import jdk.internal.loader.BootLoader;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class LoadedClassesTest {
  @Test
  void all_givesTheClassesOfEveryLoaderOnce() {
    assertThat(LoadedClasses.all())
        .doesNotContainNull()
        .containsOnlyOnce(String.class, int[].class, LoadedClassesTest.class);
  }

  @Test
  void all_withAFullHeap_throwsAndPrintsNothing() throws IOException {
    Process jvm =
        new ProcessBuilder(
                System.getProperty("java.home") + "/bin/java",
                "-XX:+UseSerialGC",
                "-Xmx16m",
                "--add-exports=java.base/jdk.internal.loader=ALL-UNNAMED",
                "--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                Glutton.class.getName())
            .redirectErrorStream(true)
            .start();

    assertThat(new String(jvm.getInputStream().readAllBytes(), UTF_8))
        .isEqualTo("no room for a list, and later room\n");
  }

  /** Keeps lists until the heap is full. */
  static final class Glutton {
    private static Object @Nullable [] kept = new Object[100_000];

    private Glutton() {}

    public static void main(String[] arguments) {
      BootLoader.loadLibrary("instrument"); // As any agent has. The JVM is found through it.
      try {
        for (int i = 0; kept != null; i++) {
          kept[i] = LoadedClasses.all();
        }
      } catch (OutOfMemoryError e) {
        kept = null;
      }
      System.out.println(
          "no room for a list, and later " + (LoadedClasses.all().length > 0 ? "room" : "none"));
    }
  }
}
