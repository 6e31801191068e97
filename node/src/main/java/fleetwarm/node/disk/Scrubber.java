package fleetwarm.node.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.Status;

/**
 * Reads every table of the store once after a start, to find damage before anybody needs the data.
 * A node need not wait for that: every read checks its own blocks, so damage can stop a node but
 * cannot make it answer wrongly. One thread at a time uses it.
 */
final class Scrubber {
  /** Its presence makes a start read everything first, and so set a damaged store aside. */
  private static final String SUSPECT = "suspect";

  private final RocksDB db;
  private final Options options;
  private final Path store;
  private final Queue<Path> unread;

  Scrubber(RocksDB db, Options options, Path store) {
    this.db = db;
    this.options = options;
    this.store = store;
    unread = new ArrayDeque<>(tables());
  }

  /** Bad or missing files are damage. A full disk or a lack of permission leaves the data whole. */
  static boolean isDamage(RocksDBException e) {
    Status status = e.getStatus();
    return status != null
        && (status.getCode() == Status.Code.Corruption
            || String.valueOf(e.getMessage()).contains("No such file or directory"));
  }

  static void markSuspect(Path store) throws IOException {
    Files.write(store.resolve(SUSPECT), new byte[0]);
  }

  /** Reads tables for about so long, or all of them if the last run met damage. */
  void readAtStart(long patienceMs) throws RocksDBException, IOException {
    boolean isSuspect = Files.exists(store.resolve(SUSPECT));
    long deadlineNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(patienceMs);
    while (hasNext() && (isSuspect || System.nanoTime() - deadlineNs < 0)) {
      readNext();
    }
    Files.deleteIfExists(store.resolve(SUSPECT));
  }

  boolean hasNext() {
    return !unread.isEmpty();
  }

  void readNext() throws RocksDBException {
    Path table = unread.remove();
    try (SstFileReader reader = new SstFileReader(options)) {
      reader.open(table.toString());
      reader.verifyChecksum();
    } catch (RocksDBException e) {
      // Otherwise a compaction has read and replaced it meanwhile.
      if (tables().contains(table)) {
        throw e;
      }
    }
  }

  private List<Path> tables() {
    return db.getLiveFilesMetaData().stream()
        .map(table -> Path.of(table.path(), table.fileName()))
        .toList();
  }
}
