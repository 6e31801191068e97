package fleetwarm.node.disk;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.BackgroundErrorReason;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Keeps the first failure of a flush, a compaction or other upkeep. Any thread may call it. */
final class BackgroundFailure extends AbstractEventListener {
  private static final int MOST_STRIKES = 3;

  private final AtomicReference<@Nullable RocksDBException> first = new AtomicReference<>();

  /** So many of the errors that RocksDB has counted came from a lack of room. */
  private final AtomicLong excused = new AtomicLong();

  /** The committing thread's: the failures with room since the store was last idle. */
  private int strikes;

  BackgroundFailure() {
    super(EnabledEventCallback.ON_BACKGROUND_ERROR);
  }

  /** A compaction that runs out of room loses nothing, and can wait. */
  @Override
  public void onBackgroundError(BackgroundErrorReason reason, Status status) {
    if (reason != BackgroundErrorReason.COMPACTION
        || status.getSubCode() != Status.SubCode.NoSpace) {
      note(new RocksDBException(status));
    } else {
      excused.incrementAndGet();
    }
  }

  /**
   * RocksDB's Java library tells no listener of a failed write of a flush or a manifest, as it
   * lacks those reasons. So the store's own count is asked. {@link Flusher} tries again once there
   * is room, so a failure that a full disk has hidden still shows. The room may have come back just
   * after a failure, so only one that repeats counts.
   */
  void ask(RocksDB db, Headroom headroom) throws RocksDBException {
    long errors = countIn(db);
    if (errors > excused.getAndAccumulate(errors, Math::max)) {
      if (headroom.hasRoomToFlush() && ++strikes >= MOST_STRIKES) {
        note(
            new RocksDBException("a table or a manifest could not be written; store/LOG says why"));
      }
    } else if (strikes > 0 && headroom.isIdle()) {
      strikes = 0;
    }
  }

  /** All work that has failed is begun again, so a cause that lasts will show again. */
  void forgive() {
    first.set(null);
    strikes = 0;
  }

  static long countIn(RocksDB db) throws RocksDBException {
    return db.getLongProperty("rocksdb.background-errors");
  }

  void note(RocksDBException failure) {
    first.compareAndSet(null, failure);
  }

  /** Call when the store has been replaced. */
  void forget() {
    first.set(null);
    excused.set(0);
  }

  @Nullable RocksDBException first() {
    return first.get();
  }
}
