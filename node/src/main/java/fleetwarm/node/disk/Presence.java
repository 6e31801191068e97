package fleetwarm.node.disk;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Sees to it that the next start will find what has been written. RocksDB goes on writing to files
 * that have been deleted, and their syncs succeed. Any thread may call it.
 */
final class Presence {
  private static final String LOG_SUFFIX = ".log";

  /** A record's header, which is never all zeros. */
  private static final int HEADER_BYTES = 7;

  /** More than a commit's mark, with which its record ends. */
  private static final int TAIL_BYTES = 32;

  private final RocksDB db;
  private final Path store;
  private final Path openFile;
  private final BasicFileAttributes openFileSeen;

  /** The latest of RocksDB's logs that has been seen. */
  private long log;

  /** That file at the last look; null once it may lack something. */
  private @Nullable BasicFileAttributes logSeen;

  /** How far the log that is followed has got, and its last bytes in hexadecimal. */
  record LogEnd(long log, long bytes, String tail) {}

  /** {@code openFile} is in the store and stays open, so that no other file can get its inode. */
  Presence(RocksDB db, Path store, Path openFile) throws IOException {
    this.db = db;
    this.store = store;
    this.openFile = openFile;
    openFileSeen = Files.readAttributes(openFile, BasicFileAttributes.class);
    followLog();
  }

  /**
   * Throws if the store is gone. If only its log has been deleted, replaced or cut, as by a job for
   * {@code *.log}, that is written again as a table.
   */
  synchronized void ensure() throws RocksDBException, IOException {
    if (!isSameFile(look(openFile), openFileSeen)) {
      throw new DiskException("the store has been deleted or replaced in " + store);
    }
    BasicFileAttributes now = look(logFile());
    if (logSeen != null
        && now != null
        && isSameFile(now, logSeen)
        && now.size() >= logSeen.size()) {
      logSeen = now;
    } else {
      leaveLog();
    }
  }

  /** Call it before a write, which would hide a cut. */
  synchronized LogEnd ensureBeforeWrite() throws RocksDBException, IOException {
    ensure();
    return new LogEnd(log, logBytes(), tail(logBytes()));
  }

  /**
   * Call it after a write. If the log has not grown, RocksDB writes to another file: a newer log,
   * while the old one waits to become a table, or one that has lost its name.
   */
  synchronized void ensureWrittenAfter(LogEnd before) throws RocksDBException, IOException {
    ensure();
    if (log == before.log() && logBytes() == before.bytes()) {
      leaveLog();
    }
    if (hasHole(before)) {
      leaveLog();
    }
  }

  /** RocksDB writes at its old offset, so a log that was cut grows again, with zeros in the gap. */
  private boolean hasHole(LogEnd before) throws IOException {
    return Arrays.equals(read(0, HEADER_BYTES), new byte[HEADER_BYTES])
        || (log == before.log() && !tail(before.bytes()).equals(before.tail()));
  }

  private byte[] read(long offset, int bytes) throws IOException {
    try (InputStream in = Files.newInputStream(logFile())) {
      return in.skip(offset) == offset ? in.readNBytes(bytes) : new byte[0];
    } catch (NoSuchFileException deleted) {
      return new byte[0];
    }
  }

  private String tail(long end) throws IOException {
    int bytes = (int) Math.min(end, TAIL_BYTES);
    return HexFormat.of().formatHex(read(end - bytes, bytes));
  }

  private long logBytes() {
    return logSeen == null ? 0 : logSeen.size();
  }

  private void leaveLog() throws RocksDBException, IOException {
    logSeen = null;
    if (latestLog() <= log) {
      try (FlushOptions options = new FlushOptions()) {
        db.flush(options.setWaitForFlush(true).setAllowWriteStall(true));
      }
    }
    followLog();
  }

  private void followLog() throws IOException {
    long latest = latestLog();
    if (latest > log) {
      log = latest;
      logSeen = look(logFile());
    }
  }

  private Path logFile() {
    return store.resolve(String.format(Locale.ROOT, "%06d%s", log, LOG_SUFFIX));
  }

  private static @Nullable BasicFileAttributes look(Path file) throws IOException {
    try {
      return Files.readAttributes(file, BasicFileAttributes.class);
    } catch (NoSuchFileException deleted) {
      return null;
    }
  }

  private static boolean isSameFile(@Nullable BasicFileAttributes now, BasicFileAttributes seen) {
    return now != null && Objects.equals(now.fileKey(), seen.fileKey());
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
