package fleetwarm.node.disk;

import fleetwarm.node.replica.Quotas;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.MutableColumnFamilyOptions.MutableColumnFamilyOptionsBuilder;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Keeps RocksDB from work that the disk has no room for. It would retry a compaction for ever while
 * writes wait for it, and a flush that fails ends all writing.
 */
final class Headroom {
  /** For the manifest, the options and small commits. */
  private static final long MARGIN_BYTES = 1 << 20;

  /** What a compaction may write beyond level 0's size. */
  private static final long COMPACTION_BYTES = 128 << 20;

  static final long MAX_BALLAST_BYTES = 192 << 20;

  /** A disk with so much free takes bursts. */
  static final long ROOMY_BYTES = 4L << 30;

  /** RocksDB may flush a write buffer somewhat before it is full. */
  private static final long FLUSH_DUE_BYTES = Tuning.WRITE_BUFFER_BYTES / 4 * 3;

  /** Pulling leaves so much for the commits of a retirement. */
  private static final long RETIRING_BYTES = 4 << 20;

  /** A smaller store is compacted as fast as it grows. */
  private static final long LARGE_STORE_BYTES = 256 << 20;

  /** Each flush and compaction writes a manifest, which lists all tables. */
  private static final long MANY_TABLES_BYTES = 2L << 30;

  private final RocksDB db;
  private final Ballast ballast;
  private final SpareFiles spares;
  private final long roomyBytes;
  private volatile boolean compacts;
  private boolean takesBursts;
  private boolean growsTables;

  Headroom(RocksDB db, Options options, Ballast ballast, SpareFiles spares, long roomyBytes) {
    this.roomyBytes = roomyBytes;
    this.spares = spares;
    compacts = !options.disableAutoCompactions();
    this.db = db;
    this.ballast = ballast;
  }

  /** Opening a store writes its logs out as tables, and may begin a compaction. */
  static void prepareOpening(Path store, Options options, Ballast ballast) throws IOException {
    options.setDisableAutoCompactions(ballast.freeBytes() < Quotas.RESERVE_BYTES);
    File[] logs = store.toFile().listFiles((folder, name) -> name.endsWith(".log"));
    long bytes = logs == null ? 0 : Stream.of(logs).mapToLong(File::length).sum();
    ballast.lend(bytes + MARGIN_BYTES);
  }

  /**
   * Any thread may call this, and the next. Such a commit needs none of the ballast. With
   * compactions off it stays in level 0, so it takes its room twice: that level must stay small
   * enough to be rewritten, or no retirement could free anything.
   */
  boolean hasRoomFor(long bytes) throws RocksDBException {
    return hasInodes()
        && ballast.freeBytes() >= neededToWrite(bytes) + MARGIN_BYTES
        && (compacts || ballast.roomBytes() >= neededToCompact(0) + 2 * bytes + RETIRING_BYTES);
  }

  /** That of a table takes far less than the margin. */
  boolean hasRoomForParity() throws RocksDBException {
    return hasRoomFor(0);
  }

  void lendForWriting(long bytes) throws RocksDBException, IOException {
    ballast.lend(neededToWrite(bytes));
    if (unflushedBytes() + bytes >= FLUSH_DUE_BYTES) {
      spares.lend();
    }
  }

  boolean hasRoomToFlush() throws RocksDBException {
    return hasInodes() && ballast.freeBytes() >= MARGIN_BYTES + unflushedBytes();
  }

  void lendForFlushing() throws RocksDBException, IOException {
    ballast.lend(MARGIN_BYTES + unflushedBytes());
    spares.lend();
  }

  /** Without them the disk is as good as full. Any thread may call this. */
  boolean hasInodes() {
    return !spares.isShort();
  }

  /**
   * Returns false, and lends nothing, if even all the ballast would not do.
   *
   * @param deletedBytes so much of the tables will not be written again
   */
  boolean lendForCompacting(long deletedBytes) throws RocksDBException, IOException {
    long needed = neededToCompact(deletedBytes);
    boolean fits = ballast.roomBytes() >= needed && hasInodes();
    if (fits) {
      ballast.lend(needed);
      spares.lend();
    }
    return fits;
  }

  /** Call a few times a second. With compactions off, no number of tables holds up a write. */
  void adjust() throws RocksDBException, IOException {
    long storeBytes = tableBytes() + unflushedBytes();
    long wantedBytes = storeBytes + MARGIN_BYTES + NativeLibrary.BYTES;
    ballast.approach(Math.min(wantedBytes, MAX_BALLAST_BYTES), neededToWrite(0));
    long freeBytes = ballast.freeBytes();
    // Listing the tables is work, and level 0 is never larger than all of them.
    boolean fits = freeBytes >= tableBytes() + COMPACTION_BYTES || freeBytes >= neededToCompact(0);
    if (fits != compacts) {
      set(MutableColumnFamilyOptions.builder().setDisableAutoCompactions(!fits));
      compacts = fits;
    }
    allowBursts(freeBytes >= roomyBytes && storeBytes >= LARGE_STORE_BYTES);
    if (!growsTables && takesBursts && storeBytes >= MANY_TABLES_BYTES) {
      // They double with each level, and are of 64 MiB from about 32 GB on.
      set(MutableColumnFamilyOptions.builder().setTargetFileSizeMultiplier(2));
      growsTables = true;
    }
    spares.tend(isIdle());
  }

  /** RocksDB writes a new file of options. */
  private void set(MutableColumnFamilyOptionsBuilder options) throws RocksDBException, IOException {
    ballast.lend(MARGIN_BYTES);
    spares.lend();
    db.setOptions(options.build());
  }

  /** Only a roomy disk can afford the one large compaction that ends a burst. */
  private void allowBursts(boolean isAllowed) throws RocksDBException, IOException {
    if (isAllowed != takesBursts) {
      int tables = isAllowed ? Tuning.BURST_TABLES : Tuning.LEVEL_ZERO_TABLES;
      set(
          MutableColumnFamilyOptions.builder()
              .setLevel0SlowdownWritesTrigger(tables)
              .setLevel0StopWritesTrigger(tables));
      takesBursts = isAllowed;
    }
  }

  boolean isIdle() throws RocksDBException {
    return db.getLongProperty("rocksdb.num-immutable-mem-table") == 0
        && db.getLongProperty("rocksdb.num-running-compactions") == 0
        && (!compacts || db.getLongProperty("rocksdb.compaction-pending") == 0);
  }

  private long neededToWrite(long bytes) throws RocksDBException {
    long buffered = unflushedBytes() + bytes;
    return MARGIN_BYTES + bytes + (buffered >= FLUSH_DUE_BYTES ? buffered : 0);
  }

  private long neededToCompact(long deletedBytes) throws RocksDBException {
    long levelZeroBytes = db.getColumnFamilyMetaData().levels().get(0).size();
    return MARGIN_BYTES
        + unflushedBytes()
        + Math.min(Math.max(0, tableBytes() - deletedBytes), levelZeroBytes + COMPACTION_BYTES);
  }

  private long unflushedBytes() throws RocksDBException {
    return db.getLongProperty("rocksdb.cur-size-all-mem-tables");
  }

  private long tableBytes() throws RocksDBException {
    return db.getLongProperty("rocksdb.live-sst-files-size");
  }
}
