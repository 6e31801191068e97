package fleetwarm.node.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderWatchTest {
  @TempDir Path folder;

  /** On a crowded machine it may often not know, but it must never leave a change out. */
  @Test
  void changes_rightAfterEachChange_namesItOrDoesNotKnow() throws IOException {
    try (FolderWatch watch = new FolderWatch(folder)) {
      assertThat(watch.changes()).isNull();
      int known = 0;
      for (int i = 0; i < 600; i++) {
        Path file = folder.resolve("file" + i / 3);
        switch (i % 3) {
          case 0 -> Files.write(file, new byte[10]);
          case 1 -> Files.write(file, new byte[0]);
          default -> Files.delete(file);
        }
        Set<String> changed = watch.changes();
        if (changed != null) {
          known++;
          assertThat(changed).contains(file.getFileName().toString());
        }
      }
      assertThat(known).isPositive();
    }
    assertThat(folder).isEmptyDirectory();
  }
}
