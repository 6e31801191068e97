package fleetwarm.node.disk;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WaitsTest {
  private final Waits waits = new Waits();

  @Test
  void watch_aLongCall_throwsOnlyOnceItsWritesHaveStopped(@TempDir Path folder) throws Exception {
    assumeTrue(Files.isReadable(Path.of("/proc/thread-self/io")));
    ExecutorService caller = Executors.newSingleThreadExecutor();
    try {
      caller.submit(waits::beginSteps).get();
      for (int step = 0; step < 5; step++) {
        caller.submit(() -> Files.write(folder.resolve("file"), new byte[1])).get();
        tick(Waits.LIMIT_SECONDS);
      }
      assertThatThrownBy(() -> tick(100 * Waits.LIMIT_SECONDS)).isInstanceOf(DiskException.class);
    } finally {
      caller.shutdown();
    }
  }

  private void tick(int seconds) {
    for (int i = 0; i < seconds; i++) {
      waits.watch();
    }
  }
}
