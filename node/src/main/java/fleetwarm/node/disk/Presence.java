package fleetwarm.node.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Sees to it that the next start will find what has been written. RocksDB goes on writing to files
 * that have been deleted, and their syncs succeed. Any thread may call it.
 */
final class Presence {
  private static final String LOG_SUFFIX = ".log";

  private final RocksDB db;
  private final Path store;
  private final Path openFile;
  private final Object openFileKey;

  /** The latest of RocksDB's logs that has been seen. */
  private long log;

  /** {@code openFile} is in the store and stays open, so that no other file can get its inode. */
  Presence(RocksDB db, Path store, Path openFile) throws IOException {
    this.db = db;
    this.store = store;
    this.openFile = openFile;
    openFileKey = keyOf(openFile);
    log = latestLog();
  }

  /**
   * Throws if the store is gone. If only its log is, as after a sweep for {@code *.log}, that is
   * written again as a table.
   */
  synchronized void ensure() throws RocksDBException, IOException {
    if (!isInPlace()) {
      throw new DiskException("the store has been deleted or replaced in " + store);
    }
    if (Files.exists(store.resolve(String.format(Locale.ROOT, "%06d%s", log, LOG_SUFFIX)))) {
      return;
    }
    if (latestLog() <= log) {
      try (FlushOptions options = new FlushOptions()) {
        db.flush(options.setWaitForFlush(true).setAllowWriteStall(true));
      }
    }
    log = Math.max(log, latestLog());
  }

  private boolean isInPlace() throws IOException {
    try {
      return keyOf(openFile).equals(openFileKey);
    } catch (NoSuchFileException deleted) {
      return false;
    }
  }

  private static Object keyOf(Path file) throws IOException {
    return Objects.requireNonNull(Files.readAttributes(file, BasicFileAttributes.class).fileKey());
  }

  private long latestLog() throws IOException {
    try (Stream<Path> files = Files.list(store)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.matches("[0-9]{6,18}[.]log"))
          .mapToLong(name -> Long.parseLong(name.replace(LOG_SUFFIX, "")))
          .max()
          .orElse(0);
    }
  }
}
