package fleetwarm.sharing.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StatisticsFileTest {
  @TempDir Path folder;

  @Test
  void writable_userDirIsElsewhere_looksInTheCurrentFolder() throws Exception {
    Files.createDirectories(folder.resolve("out"));
    Files.createDirectories(folder.resolve("state/other"));
    Process child =
        new ProcessBuilder(
                System.getProperty("java.home") + "/bin/java",
                "-Duser.dir=" + folder.resolve("state"),
                "-cp",
                System.getProperty("java.class.path"),
                Check.class.getName(),
                "bare.json",
                "out/here.json",
                "other/there.json")
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .start();

    assertThat(new String(child.getInputStream().readAllBytes(), UTF_8))
        .contains("takes bare.json", "takes out/here.json", "refuses other/there.json");
  }

  static final class Check {
    public static void main(String[] paths) {
      for (String path : paths) {
        try {
          System.out.println("takes " + StatisticsFile.writable(new File(path)));
        } catch (UsageException e) {
          System.out.println("refuses " + path);
        }
      }
    }
  }
}
