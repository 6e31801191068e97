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
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Reads every table of the store after a start, and then slowly again and again, to mend damage
 * before anybody needs the data. A node need not wait for that: every read checks its own blocks,
 * so damage can stop a node but cannot make it answer wrongly. One thread at a time uses it.
 */
final class Scrubber {
  /**
   * It has the last run's failure. A start reads the tables that this names, however long that
   * takes.
   */
  private static final String SUSPECT = "suspect";

  private static final int PAUSES_PER_READ = 4;
  private static final long LATER_BYTES_PER_SECOND = 4 << 20;
  private static final long SECOND_NS = 1_000_000_000;

  private final RocksDB db;
  private final Mender mender;
  private final Path store;
  private final Waits waits;
  private final Queue<Path> unread;
  private boolean isFirstRound = true;

  Scrubber(RocksDB db, Mender mender, Path store, Waits waits) {
    this.waits = waits;
    this.db = db;
    this.mender = mender;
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
    while (!unread.isEmpty() && System.nanoTime() - deadlineNs < 0) {
      read(unread.remove());
    }
    Files.deleteIfExists(suspect);
  }

  /** Reads a table or begins the next round, and returns how many nanoseconds to pause. */
  long step() throws RocksDBException {
    Path table = unread.poll();
    if (table == null) {
      isFirstRound = false;
      unread.addAll(tables());
      return SECOND_NS;
    }
    long startNs = System.nanoTime();
    read(table);
    long pacedNs =
        isFirstRound ? 0 : table.toFile().length() * (SECOND_NS / LATER_BYTES_PER_SECOND);
    return Math.max(pacedNs, PAUSES_PER_READ * (System.nanoTime() - startNs));
  }

  private void read(Path table) throws RocksDBException {
    waits.beginSteps();
    try {
      mender.verify(table);
      mender.checkParity(table);
    } catch (RocksDBException e) {
      // A compaction may have replaced it. One that others have deleted is open, and serves peers.
      if (!Files.notExists(table) && tables().contains(table) && !mender.mends(e)) {
        throw e;
      }
    } finally {
      waits.endSteps();
      waits.end();
    }
  }

  private List<Path> tables() {
    return db.getLiveFilesMetaData().stream()
        .map(table -> Path.of(table.path(), table.fileName()))
        .toList();
  }
}
