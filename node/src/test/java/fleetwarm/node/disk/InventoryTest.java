package fleetwarm.node.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

class InventoryTest {
  @Test
  void refresh_whileTablesAndManifestsAreReplaced_lacksNothing(@TempDir Path store)
      throws Exception {
    NativeLibrary.load();
    try (Options options = new Options().setCreateIfMissing(true).setMaxManifestFileSize(1);
        RocksDB db = RocksDB.open(options, store.toString())) {
      FutureTask<Boolean> compacting = new FutureTask<>(() -> compact(db), true);
      new Thread(compacting).start();
      boolean hasLacked = false;
      try {
        while (!compacting.isDone()) {
          hasLacked |= lacksFiles(db, store);
        }
      } finally {
        compacting.get();
      }
      assertThat(hasLacked).isFalse();
    }
  }

  private static boolean lacksFiles(RocksDB db, Path store) throws RocksDBException, IOException {
    Inventory inventory = new Inventory(db, store);
    inventory.refresh();
    return inventory.lacksFiles();
  }

  private static void compact(RocksDB db) {
    try {
      for (int i = 0; i < 100; i++) {
        db.put(new byte[] {1}, new byte[] {(byte) i});
        db.compactRange();
      }
    } catch (RocksDBException e) {
      throw new IllegalStateException(e);
    }
  }
}
