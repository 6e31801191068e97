package fleetwarm.node.disk;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/**
 * Keeps a {@link Parity} beside each table, and mends a damaged table in place from it. Nothing
 * rests on those files: a table counts as mended only once RocksDB's own checksums hold.
 */
final class Mender {
  private static final String TABLE = ".sst";
  private static final String PARITY = ".parity";
  private static final Pattern NAMED_TABLE = Pattern.compile("store/([0-9]+[.]sst)");

  private final Path store;
  private final Options uncached;
  private final Waits waits;
  private final Consumer<String> log;

  /** Guarded by this. Several threads may meet the same damage. */
  private final Set<Path> mended = new HashSet<>();

  /** The upkeep thread's: the tables whose parity it has tried to write since their last check. */
  private final Set<Path> tried = new HashSet<>();

  private int tables;

  Mender(Path store, Options uncached, Waits waits, Consumer<String> log) {
    this.store = store;
    this.uncached = uncached;
    this.waits = waits;
    this.log = log;
  }

  /** Reads a table from its file, and throws if that is damaged. */
  void verify(Path table) throws RocksDBException {
    try (SstFileReader reader = new SstFileReader(uncached)) {
      reader.open(table.toString());
      reader.verifyChecksum();
    } catch (RocksDBException e) {
      throw new RocksDBException(table + ": " + e.getMessage(), e.getStatus());
    }
  }

  /**
   * Returns whether the failure came from damage to a table that is whole now. Any thread may call
   * it while it waits for the disk.
   */
  boolean mends(RocksDBException failure) {
    Matcher named = NAMED_TABLE.matcher(String.valueOf(failure.getMessage()));
    return named.find() && mends(store.resolve(named.group(1)));
  }

  /** For a store that does not open, as RocksDB may blame the manifest for a table's damage. */
  boolean mendsAny() throws IOException {
    boolean hasMended = false;
    try (DirectoryStream<Path> tables = Files.newDirectoryStream(store, "*" + TABLE)) {
      for (Path table : tables) {
        hasMended |= mends(table);
      }
    }
    return hasMended;
  }

  private synchronized boolean mends(Path table) {
    try {
      Parity parity = parityOf(table);
      if (parity != null && parity.restore(table, waits)) {
        mended.add(table);
        log.accept("mending the store: " + table + " is damaged, so check this disk");
      } else if (!mended.contains(table)) {
        return false;
      }
      verify(table);
      return true;
    } catch (IOException | RocksDBException stillDamaged) {
      // The compaction that failed may have been begun again, and have replaced the mended table.
      return mended.contains(table) && Files.notExists(table);
    }
  }

  private @Nullable Parity parityOf(Path table) {
    try {
      return Parity.read(renamed(table, TABLE, PARITY));
    } catch (IOException missingOrUnreadable) {
      return null;
    }
  }

  /** Has the parity of a whole table written anew if that is damaged itself. */
  void checkParity(Path table) {
    if (parityOf(table) == null) {
      var unused = renamed(table, TABLE, PARITY).toFile().delete();
      tried.remove(table);
    }
  }

  /**
   * Deletes the parity of former tables, and writes that of the newest table which has none.
   * Returns whether there was such a table.
   */
  boolean step(RocksDB db, boolean hasRoom) throws RocksDBException, IOException {
    TreeSet<Path> bare = new TreeSet<>();
    for (String name : db.getLiveFiles(/* flushMemtable= */ false).files) {
      if (name.endsWith(TABLE)) {
        bare.add(store.resolve(name.substring(1)));
      }
    }
    tables = bare.size();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(store, "*" + PARITY)) {
      for (Path file : files) {
        if (!bare.remove(renamed(file, PARITY, TABLE))) {
          Files.deleteIfExists(file);
        }
      }
    }
    tried.retainAll(bare);
    bare.removeAll(tried);
    if (bare.isEmpty() || !hasRoom) {
      return false;
    }
    Path table = bare.last();
    tried.add(table);
    try {
      Parity.of(table, waits).write(renamed(table, TABLE, PARITY));
    } catch (IOException e) {
      // The table may be gone, or the disk full. Its next check shows anything worse.
    }
    return true;
  }

  /** How many the last step found. */
  int tables() {
    return tables;
  }

  private static Path renamed(Path file, String suffix, String other) {
    return file.resolveSibling(file.getFileName().toString().replace(suffix, other));
  }
}
