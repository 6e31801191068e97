package fleetwarm.node.disk;

import java.nio.ByteBuffer;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;

/**
 * Shows whether commits are missing from the middle. RocksDB recovers without complaint when an
 * older one of its log files is gone, and peers can tell only a missing end. Each commit replaces
 * the mark of the one before, so a gap leaves two marks. Their keys sort after all others.
 */
final class CommitMark {
  private static final byte PREFIX = (byte) 0xFF;

  private long number;

  private CommitMark(long number) {
    this.number = number;
  }

  /** Reports a gap as corruption. */
  static CommitMark read(RocksDB db) throws RocksDBException {
    long number = 0;
    try (RocksIterator marks = db.newIterator()) {
      for (marks.seek(new byte[] {PREFIX}); marks.isValid(); marks.next()) {
        if (number != 0) {
          String why = "the commits after number " + number + " are missing";
          throw new RocksDBException(
              why, new Status(Status.Code.Corruption, Status.SubCode.None, why));
        }
        number = ByteBuffer.wrap(marks.key()).getLong(1);
      }
      marks.status();
    }
    return new CommitMark(number);
  }

  void advance(WriteBatch batch) throws RocksDBException {
    batch.delete(key());
    number++;
    batch.put(key(), new byte[0]);
  }

  private byte[] key() {
    return ByteBuffer.allocate(1 + Long.BYTES).put(PREFIX).putLong(number).array();
  }
}
