package fleetwarm.node.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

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

/**
 * Reads every table of the store once after a start, to find damage before anybody needs the data.
 * A node need not wait for that: every read checks its own blocks, so damage can stop a node but
 * cannot make it answer wrongly. One thread at a time uses it.
 */
final class Scrubber {
  /**
   * It has the last run's failure. A start reads the tables that this names, however long that
   * takes.
   */
  private static final String SUSPECT = "suspect";

  private final RocksDB db;
  private final Options options;
  private final Path store;
  private final Waits waits;
  private final Queue<Path> unread;

  Scrubber(RocksDB db, Options options, Path store, Waits waits) {
    this.waits = waits;
    this.db = db;
    this.options = options;
    this.store = store;
    unread = new ArrayDeque<>(tables());
  }

  static void markSuspect(Path store, String failure) throws IOException {
    Files.writeString(store.resolve(SUSPECT), failure, UTF_8, CREATE, APPEND);
  }

  /** Reads the tables in which the last run failed, and others for about so long. */
  void readAtStart(long patienceMs) throws RocksDBException, IOException {
    Path suspect = store.resolve(SUSPECT);
    String failure = new String(Damage.readHint(suspect), UTF_8);
    for (Path table : List.copyOf(unread)) {
      if (Damage.isNamedIn(failure, table)) {
        read(table);
      }
    }
    long deadlineNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(patienceMs);
    while (hasNext() && System.nanoTime() - deadlineNs < 0) {
      readNext();
    }
    Files.deleteIfExists(suspect);
  }

  boolean hasNext() {
    return !unread.isEmpty();
  }

  void readNext() throws RocksDBException {
    read(unread.remove());
  }

  private void read(Path table) throws RocksDBException {
    waits.begin();
    try (SstFileReader reader = new SstFileReader(options)) {
      reader.open(table.toString());
      reader.verifyChecksum();
    } catch (RocksDBException e) {
      // A compaction may have replaced it. One that others have deleted is open, and serves peers.
      if (!Files.notExists(table) && tables().contains(table)) {
        throw new RocksDBException(table + ": " + e.getMessage(), e.getStatus());
      }
    } finally {
      waits.end();
    }
  }

  private List<Path> tables() {
    return db.getLiveFilesMetaData().stream()
        .map(table -> Path.of(table.path(), table.fileName()))
        .toList();
  }
}
