package fleetwarm.node.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;

/**
 * Shows whether commits are missing. RocksDB opens without complaint when its manifest or a log
 * file is cut short, damaged or gone, and may then lack the first commits, some in the middle, or
 * the last. Three things show that:
 *
 * <ul>
 *   <li>The first commit writes mark 0, which stays.
 *   <li>Each commit writes its own mark and deletes the one before, so a gap leaves one too many.
 *   <li>After each commit its number goes to a {@link MarkFile}. A store with commits that has lost
 *       the file counts as damaged. The number also goes to a twin, and the higher of the two
 *       counts. No power loss can empty the twin, so a store in which neither can be read counts as
 *       damaged too.
 * </ul>
 */
final class CommitMark implements AutoCloseable {
  static final String FILE = "last-commit";

  /** Earlier releases wrote none. */
  private static final String TWIN = "twin-mark";

  /** The marks' keys sort after all others. */
  private static final byte PREFIX = (byte) 0xFF;

  /** A mark's value, by which the store itself shows that it has a twin. It was empty before. */
  private static final byte[] HAS_TWIN = {1};

  private final MarkFile file;
  private final MarkFile twin;
  private long number;

  /** Reports missing commits as corruption. */
  CommitMark(RocksDB db, Path store) throws RocksDBException, IOException {
    number = check(db, store);
    if (MarkFile.read(store.resolve(TWIN)).isEmpty()) {
      MarkFile.createWhole(store.resolve(TWIN), number);
    }
    file = new MarkFile(store.resolve(FILE));
    twin = new MarkFile(store.resolve(TWIN));
    note();
  }

  /**
   * Gives a twin to a store that a release without twins left before its first commit. Only the
   * options with which it was opened tell that from a store whose log and marks are all spoilt, so
   * call this before it is opened again.
   */
  static void adoptUnwritten(Path store) throws IOException {
    if (Files.exists(store.resolve(TWIN)) || !Files.exists(store.resolve(FILE))) {
      return;
    }
    boolean isOld = false;
    try (DirectoryStream<Path> files = Files.newDirectoryStream(store)) {
      for (Path file : files) {
        String name = file.getFileName().toString();
        if (name.matches(FILE + "|.*[.](log|sst)") && Files.size(file) > 0) {
          return;
        } else if (name.matches("OPTIONS-[0-9]+")) {
          if (!Tuning.appendedToManifests(Damage.readHint(file))) {
            return;
          }
          isOld = true;
        }
      }
    }
    if (isOld) {
      MarkFile.createWhole(store.resolve(TWIN), 0);
    }
  }

  /** Makes the files anew that have been deleted, cut or replaced. Returns whether any was. */
  boolean mend() throws IOException {
    boolean wasFlawed = false;
    for (MarkFile each : List.of(file, twin)) {
      if (!each.isWhole()) {
        each.renew(number);
        wasFlawed = true;
      }
    }
    return wasFlawed;
  }

  /** Returns the number of the last commit, or reports missing commits as corruption. */
  static long check(RocksDB db, Path store) throws RocksDBException, IOException {
    List<Long> marks = marks(db);
    if (!marks.isEmpty() && marks.get(0) != 0) {
      throw corruption("the first commits are missing");
    }
    if (marks.size() > 2) {
      throw corruption("the commits after number " + marks.get(1) + " are missing");
    }
    long last = marks.isEmpty() ? 0 : marks.get(marks.size() - 1);
    if (last > 0 && Files.notExists(store.resolve(FILE))) {
      throw corruption(FILE + " is missing, so the last commits may be");
    }
    if (noted(db, store, last) > last) {
      throw corruption("the commits after number " + last + " are missing");
    }
    return last;
  }

  private static long noted(RocksDB db, Path store, long last)
      throws RocksDBException, IOException {
    // The twin is made before the other file.
    boolean hasHadTwin =
        Files.exists(store.resolve(TWIN))
            || (last == 0
                ? Files.exists(store.resolve(FILE))
                : Arrays.equals(db.get(key(last)), HAS_TWIN));
    OptionalLong first = MarkFile.read(store.resolve(FILE));
    OptionalLong second = MarkFile.read(store.resolve(TWIN));
    if (hasHadTwin && second.isEmpty() && first.orElse(0) == 0) {
      throw corruption(FILE + " and its twin are damaged, so the last commits may be missing");
    }
    return Math.max(first.orElse(0), second.orElse(0));
  }

  static List<Long> marks(RocksDB db) throws RocksDBException {
    List<Long> marks = new ArrayList<>();
    try (RocksIterator keys = db.newIterator()) {
      for (keys.seek(new byte[] {PREFIX}); keys.isValid(); keys.next()) {
        marks.add(ByteBuffer.wrap(keys.key()).getLong(1));
      }
      keys.status();
    }
    return marks;
  }

  private static RocksDBException corruption(String why) {
    return new RocksDBException(why, new Status(Status.Code.Corruption, Status.SubCode.None, why));
  }

  /** Makes a batch the next commit. */
  void advance(WriteBatch batch) throws RocksDBException {
    if (number == 0) {
      batch.put(key(0), HAS_TWIN);
    } else {
      batch.delete(key(number));
    }
    number++;
    batch.put(key(number), HAS_TWIN);
  }

  /** Call once that commit is synced, and before it is acknowledged. */
  void note() throws IOException {
    file.write(number);
    twin.write(number);
  }

  private static byte[] key(long number) {
    return ByteBuffer.allocate(1 + Long.BYTES).put(PREFIX).putLong(number).array();
  }

  @Override
  public void close() throws IOException {
    file.close();
    twin.close();
  }
}
