package fleetwarm.node.disk;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Reads back by name what RocksDB appends to its logs, which hold the commits that are in no table
 * yet. RocksDB goes on at its old offset, so a log that was cut grows again with zeros in the gap.
 * That spoils the last record that was read, so each check begins with that one. What lies before
 * it is read again and again, a slice at a time, as {@link Scrubber} reads the tables.
 */
final class Logs {
  private static final Pattern NAME = Pattern.compile("([0-9]{1,18})[.]log");

  /** Whole blocks, since a record begins at the start of each. */
  private static final long SLICE_BYTES = 32L * Records.BLOCK_BYTES;

  private static final long SLICE_INTERVAL_NS = 250_000_000;

  /** How far one log has been read. */
  private record Reading(long number, long lastRecord, long end, long nextSlice) {}

  private final RocksDB db;
  private final Path store;
  private final Map<Path, Reading> readings = new HashMap<>();
  private long nextSliceNs = System.nanoTime();

  Logs(RocksDB db, Path store) {
    this.db = db;
    this.store = store;
  }

  /**
   * Returns whether any has grown since the last call. Throws if one has lost something.
   *
   * @param changed the names of all files that are new since then, if they are known
   */
  boolean check(@Nullable Set<String> changed) throws RocksDBException, IOException {
    if (changed != null) {
      changed.forEach(this::meet);
    } else {
      try (DirectoryStream<Path> files = Files.newDirectoryStream(store)) {
        files.forEach(file -> meet(file.getFileName().toString()));
      }
    }
    long firstNeeded = firstNeeded();
    readings.values().removeIf(reading -> reading.number() < firstNeeded);
    boolean isSliceDue = System.nanoTime() - nextSliceNs >= 0;
    if (isSliceDue) {
      nextSliceNs = System.nanoTime() + SLICE_INTERVAL_NS;
    }
    boolean hasGrown = false;
    for (Map.Entry<Path, Reading> log : readings.entrySet()) {
      Reading before = log.getValue();
      try {
        log.setValue(readOn(log.getKey(), isSliceDue ? reread(log.getKey(), before) : before));
        hasGrown |= log.getValue().end() > before.end();
      } catch (IOException e) {
        // Otherwise it held no commit, or has just become a table.
        if (before.end() > 0 && before.number() >= firstNeeded()) {
          throw e;
        }
      }
    }
    return hasGrown;
  }

  private void meet(String file) {
    Matcher name = NAME.matcher(file);
    if (name.matches()) {
      Reading unread = new Reading(Long.parseLong(name.group(1)), 0, 0, 0);
      readings.putIfAbsent(store.resolve(file), unread);
    }
  }

  private static Reading readOn(Path file, Reading before) throws IOException {
    long end = Math.max(Files.size(file), before.end());
    return new Reading(
        before.number(), Records.check(file, before.lastRecord(), end), end, before.nextSlice());
  }

  private static Reading reread(Path file, Reading before) throws IOException {
    long to = Math.min(before.nextSlice() + SLICE_BYTES, before.end());
    Records.check(file, before.nextSlice(), to);
    return new Reading(
        before.number(), before.lastRecord(), before.end(), to < before.end() ? to : 0);
  }

  private long firstNeeded() throws RocksDBException {
    return db.getLongProperty("rocksdb.min-log-number-to-keep");
  }
}
