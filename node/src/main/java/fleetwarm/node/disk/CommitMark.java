package fleetwarm.node.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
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
 *   <li>After each commit its number goes to a file. That needs no sync: a power loss can only
 *       leave the file behind the store, never ahead of it. A store with commits that has lost the
 *       file counts as damaged.
 * </ul>
 */
final class CommitMark implements AutoCloseable {
  static final String FILE = "last-commit";

  /** The marks' keys sort after all others. */
  private static final byte PREFIX = (byte) 0xFF;

  private final Path path;
  private FileChannel file;
  private Object fileKey;
  private long number;

  /** Reports missing commits as corruption. */
  CommitMark(RocksDB db, Path store) throws RocksDBException, IOException {
    number = check(db, store);
    path = store.resolve(FILE);
    file = FileChannel.open(path, CREATE, WRITE);
    fileKey = DataFolder.keyOf(path);
  }

  /** Makes the file anew if it has been deleted or replaced, and returns whether it was. */
  boolean mend() throws IOException {
    if (DataFolder.isStill(path, fileKey)) {
      return false;
    }
    file.close();
    file = FileChannel.open(path, CREATE, WRITE);
    fileKey = DataFolder.keyOf(path);
    note();
    return true;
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
    if (noted(store.resolve(FILE)) > last) {
      throw corruption("the commits after number " + last + " are missing");
    }
    return last;
  }

  /**
   * A file that is itself damaged says nothing of the store. Earlier releases wrote no checksum.
   */
  private static long noted(Path path) throws IOException {
    byte[] bytes = Damage.readHint(path);
    if (bytes.length == 0) {
      Files.write(path, bytes); // In place of one with a bad sector, which is gone now.
    }
    long number = bytes.length < Long.BYTES ? 0 : ByteBuffer.wrap(bytes).getLong();
    return bytes.length == Long.BYTES || Arrays.equals(bytes, encode(number)) ? number : 0;
  }

  private static byte[] encode(long number) {
    ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES + Integer.BYTES).putLong(number);
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.array(), 0, Long.BYTES);
    return bytes.putInt((int) checksum.getValue()).array();
  }

  private static List<Long> marks(RocksDB db) throws RocksDBException {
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
      batch.put(key(), new byte[0]);
    } else {
      batch.delete(key());
    }
    number++;
    batch.put(key(), new byte[0]);
  }

  /** Call once that commit is synced, and before it is acknowledged. */
  void note() throws IOException {
    file.write(ByteBuffer.wrap(encode(number)), 0);
  }

  private byte[] key() {
    return ByteBuffer.allocate(1 + Long.BYTES).put(PREFIX).putLong(number).array();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
