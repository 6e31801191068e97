package fleetwarm.node.store;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.node.disk.RocksDisk;
import fleetwarm.node.disk.Waits;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreTest {
  /** Each hold that ends writes the whole list of failed votes, and thousands may end at once. */
  @Test
  void writeNote_oftenInOneCommit_keepsOnlyTheLastValue(@TempDir Path folder) throws Exception {
    BlockingQueue<Runnable> replicaThread = new LinkedBlockingQueue<>();
    try (RocksDisk disk = new RocksDisk(folder, replicaThread::add, line -> {}, new Waits())) {
      Store store = new Store(disk);
      for (int i = 1; i <= 100; i++) {
        store.writeNote("list", Arrays.copyOf(new byte[] {(byte) i}, 1 << 20));
      }
      assertThat(store.isBacklogged()).isFalse();
      store.flush();
      replicaThread.take().run();
      assertThat(store.shelf().note("list")).startsWith(100).hasSize(1 << 20);
    }
  }
}
