package fleetwarm.node.disk;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.Range;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * Gives the room of deleted ranges back to the file system. RocksDB would do so only when later
 * writes happen to compact them, and a full node takes no writes. Each range has a reminder in the
 * store until it is done, so that a crash leaves none behind.
 */
final class Reclaimer implements AutoCloseable {
  /** A reminder's key is this and the range's start, and its value is the range's end. */
  static final byte[] REMINDERS = {(byte) 0xFE};

  private final RocksDB db;
  private final CompactRangeOptions options =
      new CompactRangeOptions()
          .setExclusiveManualCompaction(false)
          .setAllowWriteStall(true)
          .setBottommostLevelCompaction(
              CompactRangeOptions.BottommostLevelCompaction.kForceOptimized);

  /** A log that grows shows that a commit is in it. After a crash the reminder repeats these. */
  private final WriteOptions unlogged = new WriteOptions().setDisableWAL(true);

  Reclaimer(RocksDB db) {
    this.db = db;
    options.setCanceled(false);
  }

  static void remind(WriteBatch batch, Batch.DeleteRange range) throws RocksDBException {
    batch.put(key(range), range.to());
  }

  static Batch.DeleteRange rangeOf(byte[] key, byte[] value) {
    return new Batch.DeleteRange(Arrays.copyOfRange(key, REMINDERS.length, key.length), value);
  }

  private static byte[] key(Batch.DeleteRange range) {
    byte[] from = range.from();
    return ByteBuffer.allocate(REMINDERS.length + from.length).put(REMINDERS).put(from).array();
  }

  /** Deletes the tables that hold nothing else, which takes no room. */
  void dropTables(Batch.DeleteRange range) throws RocksDBException {
    // One of them may hold the deletion itself, which the other tables still need.
    db.deleteRange(unlogged, range.from(), range.to());
    db.deleteFilesInRanges(
        db.getDefaultColumnFamily(), List.of(range.from(), range.to()), /* includeEnd= */ false);
  }

  /** What the tables hold of the ranges, at the least. */
  long bytesIn(List<Batch.DeleteRange> ranges) {
    long bytes = 0;
    for (Batch.DeleteRange range : ranges) {
      try (Slice from = new Slice(range.from());
          Slice to = new Slice(range.to())) {
        List<Range> one = List.of(new Range(from, to));
        bytes += db.getApproximateSizes(one, SizeApproximationFlag.INCLUDE_FILES)[0];
      }
    }
    return bytes - bytes / 32; // The sizes are estimates.
  }

  /** Rewrites the other tables without the range, which takes room first. */
  void reclaim(Batch.DeleteRange range) throws RocksDBException {
    db.compactRange(db.getDefaultColumnFamily(), range.from(), range.to(), options);
    db.delete(unlogged, key(range));
  }

  /** Any thread may call this. The work in hand then ends with an exception. */
  void cancel() {
    options.setCanceled(true);
  }

  @Override
  public void close() {
    options.close();
    unlogged.close();
  }
}
