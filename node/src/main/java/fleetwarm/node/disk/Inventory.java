package fleetwarm.node.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Knows whether a table, the manifest or {@code CURRENT} has been deleted. RocksDB works on with
 * the files that it has open, but the next start would set the store aside. Any thread may call it.
 */
final class Inventory {
  /** A folder's time may be too coarse to show a change. */
  private static final long INTERVAL_NS = 1_000_000_000;

  private final RocksDB db;
  private final Path store;
  private @Nullable FileTime changeSeen;
  private long takenNs;
  private volatile boolean lacksFiles;

  Inventory(RocksDB db, Path store) {
    this.db = db;
    this.store = store;
  }

  synchronized void refresh() throws RocksDBException, IOException {
    FileTime change = Files.getLastModifiedTime(store);
    if (change.equals(changeSeen) && System.nanoTime() - takenNs < INTERVAL_NS) {
      return;
    }
    List<String> missing =
        neededFiles().stream()
            .filter(name -> Files.notExists(Path.of(store.toString(), name)))
            .toList();
    // RocksDB deletes a file only once it is not needed, and never needs it again.
    lacksFiles = !missing.isEmpty() && !Collections.disjoint(missing, neededFiles());
    changeSeen = change;
    takenNs = System.nanoTime();
  }

  /** As of the last {@link #refresh}. It does not wait. */
  boolean lacksFiles() {
    return lacksFiles;
  }

  private List<String> neededFiles() throws RocksDBException {
    return db.getLiveFiles(/* flushMemtable= */ false).files.stream()
        .filter(name -> !name.contains("OPTIONS"))
        .toList();
  }
}
