package fleetwarm.node.disk;

import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.BackgroundErrorReason;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Keeps the first failure of a flush, a compaction or other upkeep. Any thread may call it. */
final class BackgroundFailure extends AbstractEventListener {
  private final AtomicReference<@Nullable RocksDBException> first = new AtomicReference<>();

  BackgroundFailure() {
    super(EnabledEventCallback.ON_BACKGROUND_ERROR);
  }

  /** A compaction that runs out of room loses nothing, and can wait. */
  @Override
  public void onBackgroundError(BackgroundErrorReason reason, Status status) {
    if (reason != BackgroundErrorReason.COMPACTION
        || status.getSubCode() != Status.SubCode.NoSpace) {
      note(new RocksDBException(status));
    }
  }

  void note(RocksDBException failure) {
    first.compareAndSet(null, failure);
  }

  /** Call when the store has been replaced. */
  void forget() {
    first.set(null);
  }

  @Nullable RocksDBException first() {
    return first.get();
  }
}
