package fleetwarm.node.disk;

import java.io.IOException;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Begins flushes, and begins failed ones again. Without its paranoid checks RocksDB forgets a
 * failed flush, and whoever waits for that waits until another succeeds. It belongs to the thread
 * that commits.
 */
final class Flusher {
  private final RocksDB db;
  private final Headroom headroom;
  private long errorsAtLastFlush;

  Flusher(RocksDB db, Headroom headroom) {
    this.db = db;
    this.headroom = headroom;
  }

  void begin() throws RocksDBException, IOException {
    headroom.lendForFlushing();
    errorsAtLastFlush = BackgroundFailure.countIn(db);
    try (FlushOptions options = new FlushOptions()) {
      db.flush(options.setWaitForFlush(false).setAllowWriteStall(true));
    }
  }

  boolean isDone() throws RocksDBException {
    return db.getLongProperty("rocksdb.num-immutable-mem-table") == 0;
  }

  /** Returns whether a flush had failed, and there was room to begin it again. */
  boolean retry() throws RocksDBException, IOException {
    if (BackgroundFailure.countIn(db) == errorsAtLastFlush
        || db.getLongProperty("rocksdb.num-running-flushes") > 0
        || isDone()) {
      return false;
    }
    headroom.lendForFlushing();
    if (!headroom.hasRoomToFlush()) {
      return false;
    }
    begin();
    return true;
  }
}
