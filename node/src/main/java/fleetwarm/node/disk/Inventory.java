package fleetwarm.node.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Knows whether a table, the manifest or {@code CURRENT} has been deleted, cut, or replaced by a
 * copy that will not do. RocksDB works on with the files that it has open, but the next start would
 * set the store aside. Any thread may call it.
 */
final class Inventory {
  /** A folder's time may be too coarse to show a change. */
  private static final long INTERVAL_NS = 1_000_000_000;

  private static final Pattern MANIFEST = Pattern.compile("/?MANIFEST-([0-9]{1,18})\n?");

  private final RocksDB db;
  private final Path store;
  private @Nullable FileTime changeSeen;
  private long takenNs;
  private volatile boolean lacksFiles;

  /** The latest manifest that has been seen. RocksDB has it open, so no copy can get its inode. */
  private String manifestSeen = "";

  private @Nullable Object manifestKey;

  /** RocksDB's next write brings a manifest that was cut back to its size, but with a hole. */
  private boolean wasManifestCut;

  Inventory(RocksDB db, Path store) {
    this.db = db;
    this.store = store;
  }

  synchronized void refresh() throws RocksDBException, IOException {
    FileTime change = Files.getLastModifiedTime(store);
    if (change.equals(changeSeen) && System.nanoTime() - takenNs < INTERVAL_NS) {
      return;
    }
    RocksDB.LiveFiles live = liveFiles();
    Map<String, Long> tableBytes = new HashMap<>();
    db.getLiveFilesMetaData().forEach(table -> tableBytes.put(table.fileName(), table.size()));
    List<String> lost =
        live.files.stream()
            .filter(name -> !name.contains("OPTIONS") && isLost(name, live, tableBytes))
            .toList();
    // RocksDB deletes a file only once it is not needed, and never needs it again.
    lacksFiles = !lost.isEmpty() && !Collections.disjoint(lost, liveFiles().files);
    changeSeen = change;
    takenNs = System.nanoTime();
  }

  /** As of the last {@link #refresh}. It does not wait. */
  boolean lacksFiles() {
    return lacksFiles;
  }

  /** A table never changes, so a whole copy is as good. */
  private boolean isLost(String name, RocksDB.LiveFiles live, Map<String, Long> tableBytes) {
    Path file = Path.of(store.toString(), name);
    try {
      if (name.endsWith("CURRENT")) {
        // It names a new manifest before RocksDB lists that.
        String line = Files.readString(file, ISO_8859_1);
        long named = line.endsWith("\n") ? manifestNumber(line) : -1;
        long listed = live.files.stream().mapToLong(Inventory::manifestNumber).max().orElse(-1);
        return named < listed || (named > listed && Files.notExists(store.resolve(line.strip())));
      }
      BasicFileAttributes now = Files.readAttributes(file, BasicFileAttributes.class);
      return MANIFEST.matcher(name).matches()
          ? isManifestLost(name, now, live.manifestFileSize)
          : now.size() != tableBytes.getOrDefault(name, now.size());
    } catch (NoSuchFileException deleted) {
      return true;
    } catch (IOException saysNothing) {
      return false;
    }
  }

  /** RocksDB goes on appending to the file that it opened, so no copy will do. */
  private boolean isManifestLost(String name, BasicFileAttributes now, long writtenBytes) {
    if (!name.equals(manifestSeen)) {
      manifestSeen = name;
      manifestKey = now.fileKey();
      wasManifestCut = false;
    }
    if (!Objects.equals(now.fileKey(), manifestKey)) {
      return true;
    }
    wasManifestCut |= now.size() < writtenBytes;
    return wasManifestCut;
  }

  /** Returns -1 for what names no manifest. */
  private static long manifestNumber(String name) {
    Matcher manifest = MANIFEST.matcher(name);
    return manifest.matches() ? Long.parseLong(manifest.group(1)) : -1;
  }

  private RocksDB.LiveFiles liveFiles() throws RocksDBException {
    return db.getLiveFiles(/* flushMemtable= */ false);
  }
}
