package fleetwarm.node.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.EOFException;
import java.io.IOException;
import java.io.StreamCorruptedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Looks at the store as the next start would: by the names of its files. RocksDB works on with
 * those that it has open, and their syncs succeed, whatever has deleted, cut or replaced them. It
 * belongs to the one thread that writes to the logs.
 *
 * <p>In a large store it reads only the logs, for as long as the kernel says that no other file of
 * the last look has changed. See journal/checking-the-store.md.
 */
final class Inventory implements AutoCloseable {
  private static final Pattern CURRENT = Pattern.compile("MANIFEST-([0-9]{1,18})\n");
  private static final long PAUSE_NS = 500_000;

  /** Fewer are looked at as quickly as the kernel is asked, and a user has few watches. */
  static final int WATCHED_TABLES = 128;

  /** The kernel does not hear of damage, nor of what another machine does to the files. */
  private static final long WHOLE_LOOK_INTERVAL_NS = 10_000_000_000L;

  /**
   * Why the next start would lack something.
   *
   * @param isMendable whether a flush ends it, as that replaces every file but the tables
   */
  record Flaw(String words, boolean isMendable) {
    /** A flush would only stop the node if the disk fails its reads. */
    static Flaw of(String file, IOException cause) {
      return new Flaw(
          "cannot read " + file + " whole: " + cause,
          cause instanceof NoSuchFileException
              || cause instanceof EOFException
              || cause instanceof StreamCorruptedException);
    }
  }

  /** The list of the tables. By {@link Tuning} it never changes: each change makes a new one. */
  private record Manifest(String name, long bytes) {}

  private final RocksDB db;
  private final Path store;
  private final Logs logs;
  private final FolderWatch watch;
  private final Map<String, Long> tableBytes = new HashMap<>();
  private Manifest listed = new Manifest("", 0);
  private boolean hasMissedAWrite;
  private boolean wasFlawless;
  private boolean hasLinks;
  private long wholeLookNs;

  Inventory(RocksDB db, Path store) {
    this.db = db;
    this.store = store;
    logs = new Logs(db, store);
    watch = new FolderWatch(store);
  }

  /**
   * {@code hasWritten} says that there has been one write since the last call. The caller must
   * flush after a flaw that is mendable.
   */
  @Nullable Flaw findFlaw(boolean hasWritten) throws RocksDBException {
    // The watch keeps what it has heard while it is not asked.
    Set<String> changed = isLarge() && !hasLinks ? watch.changes() : null;
    boolean isWholeLook = !wasFlawless || System.nanoTime() - wholeLookNs >= WHOLE_LOOK_INTERVAL_NS;
    if (isWholeLook) {
      changed = null;
      wholeLookNs = System.nanoTime();
    }
    wasFlawless = false;
    // Logs come first, since commits move from them into tables meanwhile.
    Flaw flaw = findFlawInLogs(hasWritten, changed);
    if (flaw == null && (changed == null || changed.stream().anyMatch(this::isListed))) {
      flaw = findFlawInTheRest();
    }
    wasFlawless = flaw == null;
    if (isWholeLook && wasFlawless) {
      hasLinks = tableBytes.keySet().stream().anyMatch(watch::isLinked);
    }
    return flaw;
  }

  private boolean isLarge() {
    return tableBytes.size() >= WATCHED_TABLES;
  }

  /** RocksDB's own changes count too, as each of them replaces {@code CURRENT}. */
  private boolean isListed(String file) {
    return file.equals("CURRENT") || file.equals(listed.name()) || tableBytes.containsKey(file);
  }

  private @Nullable Flaw findFlawInLogs(boolean hasWritten, @Nullable Set<String> changed)
      throws RocksDBException {
    try {
      boolean isLogged = (logs.check(changed) || !hasWritten) && !hasMissedAWrite;
      hasMissedAWrite = false;
      return isLogged ? null : new Flaw("no log is known to have the last commit", true);
    } catch (IOException e) {
      Flaw flaw = Flaw.of("a log", e);
      hasMissedAWrite = (hasMissedAWrite || hasWritten) && !flaw.isMendable();
      return flaw;
    }
  }

  private @Nullable Flaw findFlawInTheRest() throws RocksDBException {
    while (true) {
      Manifest manifest = manifest();
      Flaw flaw;
      try {
        String current = Files.readString(store.resolve("CURRENT"), ISO_8859_1);
        if (isBeingReplaced(manifest, current)) {
          LockSupport.parkNanos(PAUSE_NS);
          continue;
        }
        flaw = findFlaw(manifest, current);
      } catch (IOException e) {
        flaw = Flaw.of("CURRENT or the manifest", e);
      }
      // RocksDB itself deletes the files of an earlier manifest.
      if (flaw == null || manifest.equals(manifest())) {
        return flaw;
      }
    }
  }

  private @Nullable Flaw findFlaw(Manifest manifest, String current) throws IOException {
    if (!current.equals(manifest.name() + "\n")) {
      return new Flaw("CURRENT does not name " + manifest.name(), true);
    }
    Records.check(store.resolve(manifest.name()), 0, manifest.bytes());
    return findLostTable(manifest);
  }

  /** Looks only at the tables, for a caller that knows of a flaw in the other files. */
  @Nullable Flaw findLostTable() throws RocksDBException {
    return findLostTable(manifest());
  }

  private @Nullable Flaw findLostTable(Manifest manifest) {
    if (!manifest.equals(listed)) {
      listed = manifest;
      tableBytes.clear();
      db.getLiveFilesMetaData()
          .forEach(table -> tableBytes.put(table.fileName().substring(1), table.size()));
    }
    for (Map.Entry<String, Long> table : tableBytes.entrySet()) {
      Path file = store.resolve(table.getKey());
      if (file.toFile().length() != table.getValue()) {
        return new Flaw(file + " has been deleted or cut", false);
      }
    }
    return null;
  }

  /** RocksDB names a new manifest in {@code CURRENT}, and syncs that, before it tells of it. */
  private boolean isBeingReplaced(Manifest manifest, String current) {
    return numberIn(current) > numberIn(manifest.name() + "\n")
        && Files.exists(store.resolve(current.strip()));
  }

  private static long numberIn(String current) {
    Matcher line = CURRENT.matcher(current);
    return line.matches() ? Long.parseLong(line.group(1)) : -1;
  }

  private Manifest manifest() throws RocksDBException {
    RocksDB.LiveFiles live = db.getLiveFiles(/* flushMemtable= */ false);
    String path =
        live.files.stream().filter(file -> file.startsWith("/MANIFEST")).findAny().orElseThrow();
    return new Manifest(path.substring(1), live.manifestFileSize);
  }

  @Override
  public void close() throws IOException {
    watch.close();
  }
}
