package fleetwarm.node.disk;

import fleetwarm.node.replica.Quotas;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * A disk on RocksDB. Every commit is one synced write on a thread of its own. RocksDB syncs its log
 * before it shows a write to readers, so they see only what is durable. A commit ends only once the
 * {@link Inventory} has looked whether the next start will find it, and all before it.
 */
public final class RocksDisk implements Disk, AutoCloseable {
  /** How long a start reads the store to look for damage. The rest is read while it serves. */
  private static final long SCRUB_AT_START_MS = 500;

  private static final long TENDING_INTERVAL_NS = 250_000_000;
  private static final long RECLAIM_RETRY_NS = 2_000_000_000;
  private static final long FLUSH_POLL_NS = 2_000_000;

  /** Listing the tables takes longer the more there are. */
  private static final long REST_PER_TABLE_NS = 250_000;

  /** One call gives up after so many damaged tables, as the same one may fail again and again. */
  private static final int MOST_MENDS = 64;

  private static final byte[] NO_ROOM = new byte[0];

  private final DataFolder folder;
  private final Executor replicaThread;
  private final Consumer<String> log;
  private final Tuning tuning;
  private final WriteOptions synced;
  private final RocksDB db;
  private final Mender mender;
  private final Scrubber scrubber;
  private final Reclaimer reclaimer;
  private final Headroom headroom;
  private final Flusher flusher;
  private final CommitMark mark;
  private final Inventory inventory;
  private final Waits waits;
  private final long placeId;

  /** Of a file that RocksDB keeps open. */
  private final Object lockKey;

  private final ScheduledThreadPoolExecutor writer = thread("disk");
  private final ScheduledThreadPoolExecutor upkeep = thread("upkeep");
  private volatile boolean lacksFiles;

  /** The upkeep thread's: whether it will try again to compact deleted ranges. */
  private boolean isRetryDue;

  /** Until peers have entries for this node, its damaged store may be all that is left. */
  private volatile boolean hasPulled;

  private record Opened(RocksDB db, Scrubber scrubber) {}

  private interface Read<T> {
    T run() throws RocksDBException;
  }

  private interface Chore {
    void run() throws RocksDBException, IOException;
  }

  /**
   * Opens the store in a data folder. One that is damaged is set aside for an empty one. The caller
   * may watch {@code waits}, also while the store opens.
   */
  public RocksDisk(Path path, Executor replicaThread, Consumer<String> log, Waits waits)
      throws IOException {
    this(path, replicaThread, log, waits, SCRUB_AT_START_MS, Headroom.ROOMY_BYTES);
  }

  RocksDisk(
      Path path,
      Executor replicaThread,
      Consumer<String> log,
      Waits waits,
      long scrubMs,
      long roomyBytes)
      throws IOException {
    this.waits = waits;
    this.replicaThread = replicaThread;
    this.log = log;
    waits.begin();
    folder = new DataFolder(path, waits);
    try {
      Ballast ballast = new Ballast(folder.store().resolveSibling("ballast"));
      ballast.lend(NativeLibrary.BYTES); // The temp folder may be on the same disk.
      SpareFiles spares = new SpareFiles(folder.store().resolveSibling("spare"));
      spares.lend();
      Descriptors.ofThisProcess().checkFor(folder.store());
      NativeLibrary.load();
      tuning = new Tuning();
      mender = new Mender(folder.store(), tuning.uncached, waits, log);
      synced = new WriteOptions().setSync(true);
      Headroom.prepareOpening(folder.store(), tuning.options, ballast);
      Opened opened = openOrReplace(tuning.options, scrubMs);
      db = opened.db();
      scrubber = opened.scrubber();
      headroom = new Headroom(db, tuning.options, ballast, spares, roomyBytes);
      flusher = new Flusher(db, headroom);
      mark = new CommitMark(db, folder.store());
      lockKey = DataFolder.keyOf(folder.store().resolve("LOCK"));
      inventory = new Inventory(db, folder.store());
      takeStock(/* hasWritten= */ false);
      placeId = folder.placeId();
      folder.noteStore();
    } catch (RocksDBException | IOException e) {
      folder.close();
      throw new IOException("cannot open the store in " + path + ": " + e.getMessage(), e);
    } finally {
      waits.end();
    }
    reclaimer = new Reclaimer(db);
    takeStockWhileIdle();
    keepUp(0, this::tend);
    keepUp(0, this::reclaim);
    keepUp(0, this::scrub);
    keepUp(0, this::writeParity);
  }

  private static ScheduledThreadPoolExecutor thread(String name) {
    ScheduledThreadPoolExecutor thread =
        new ScheduledThreadPoolExecutor(
            1, task -> new Thread(task, name), new ThreadPoolExecutor.DiscardPolicy());
    thread.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    return thread;
  }

  private Opened openOrReplace(Options options, long scrubMs) throws RocksDBException, IOException {
    if (folder.hasLostItsStore()) {
      folder.replaceLostStore();
      log.accept("the store has been deleted from " + folder.store());
    }
    CommitMark.adoptUnwritten(folder.store());
    try {
      return open(options, scrubMs);
    } catch (RocksDBException e) {
      waits.begin();
      if (!Damage.explains(e, folder.store())) {
        throw e;
      }
      Path aside = folder.setStoreAside();
      tuning.backgroundFailure.forget();
      log.accept("the store is damaged (" + e.getMessage() + "); moved it to " + aside);
      return open(options, scrubMs);
    }
  }

  /**
   * With its paranoid checks, RocksDB takes no commit after a failed flush or compaction, and
   * {@link #takeStock} must decide that. Without them it would skip a log that it cannot read. They
   * cannot be switched, so the store is recovered with them, and then opened again.
   */
  private Opened open(Options options, long scrubMs) throws RocksDBException, IOException {
    boolean lacksRoom = options.disableAutoCompactions();
    try {
      open(options.setParanoidChecks(true).setDisableAutoCompactions(true)).close();
    } finally {
      options.setParanoidChecks(false).setDisableAutoCompactions(lacksRoom);
    }
    RocksDB db = open(options);
    try {
      Scrubber scrubber = new Scrubber(db, mender, folder.store(), waits);
      scrubber.readAtStart(scrubMs);
      waits.begin();
      var unused = mending(() -> CommitMark.marks(db));
      CommitMark.check(db, folder.store());
      return new Opened(db, scrubber);
    } catch (RocksDBException | IOException e) {
      db.close();
      throw e;
    }
  }

  private RocksDB open(Options options) throws RocksDBException, IOException {
    waits.beginSteps();
    try {
      return RocksDB.open(options, folder.store().toString());
    } catch (RocksDBException e) {
      if (!Damage.explains(e, folder.store()) || !mender.mendsAny()) {
        throw e;
      }
      return RocksDB.open(options, folder.store().toString());
    } finally {
      waits.endSteps();
    }
  }

  private void keepUp(long delayNs, Chore chore) {
    Runnable task =
        () -> {
          try {
            chore.run();
          } catch (RocksDBException e) {
            if (!upkeep.isShutdown()) {
              tuning.backgroundFailure.note(e);
              keepUp(RECLAIM_RETRY_NS, chore); // The next commit may forgive the failure.
            }
          } catch (IOException e) {
            if (!upkeep.isShutdown()) {
              stop(failure("upkeep of the store failed", e));
            }
          } catch (DiskException e) {
            stop(e);
          }
        };
    var unused = upkeep.schedule(task, delayNs, TimeUnit.NANOSECONDS);
  }

  private void scrub() throws RocksDBException {
    keepUp(scrubber.step(), this::scrub);
  }

  /** It takes at most half of the thread's time, as a store of an earlier release has none. */
  private void writeParity() throws RocksDBException, IOException {
    long startNs = System.nanoTime();
    waits.begin();
    try {
      boolean hasWritten = mender.step(db, headroom.hasRoomForParity());
      long restNs = Math.max(TENDING_INTERVAL_NS, REST_PER_TABLE_NS * mender.tables());
      keepUp(hasWritten ? System.nanoTime() - startNs : restNs, this::writeParity);
    } catch (NoSuchFileException storeIsGone) {
      // The next commit says so.
    } finally {
      waits.end();
    }
  }

  private void tend() throws RocksDBException, IOException {
    if (hasPulled && folder.shrinkAside(Quotas.RESERVE_BYTES + Headroom.MAX_BALLAST_BYTES)) {
      log.accept("deleted tables from " + folder.aside() + " to make room");
    }
    ifThereIsRoom(headroom::adjust);
    keepUp(TENDING_INTERVAL_NS, this::tend);
  }

  private void reclaim() throws RocksDBException, IOException {
    for (Batch.DeleteRange range : deletedRanges()) {
      headroom.lendForWriting(0);
      ifThereIsRoom(() -> reclaimer.dropTables(range));
    }
    compactDeleted();
  }

  private void compactDeleted() throws RocksDBException, IOException {
    boolean isDone = true;
    List<Batch.DeleteRange> ranges = deletedRanges();
    for (Batch.DeleteRange range : ranges) {
      isDone =
          isDone
              && (headroom.lendForCompacting(0)
                  || headroom.lendForCompacting(reclaimer.bytesIn(ranges)))
              && ifThereIsRoom(() -> reclaimer.reclaim(range));
    }
    if (!isDone && !isRetryDue) {
      isRetryDue = true;
      keepUp(
          RECLAIM_RETRY_NS,
          () -> {
            isRetryDue = false;
            compactDeleted();
          });
    }
  }

  /** Upkeep that runs out of room loses nothing, and can wait. Returns whether it was done. */
  private static boolean ifThereIsRoom(Chore chore) throws RocksDBException, IOException {
    try {
      chore.run();
      return true;
    } catch (RocksDBException e) {
      Status status = e.getStatus();
      // A failure to write the options' file has its cause only in words.
      boolean saysSo = String.valueOf(e.getMessage()).contains("No space left on device");
      if (!saysSo && (status == null || status.getSubCode() != Status.SubCode.NoSpace)) {
        throw e;
      }
      return false;
    }
  }

  private List<Batch.DeleteRange> deletedRanges() {
    List<Batch.DeleteRange> ranges = new ArrayList<>();
    scan(
        Reclaimer.REMINDERS,
        Reclaimer.REMINDERS,
        (key, value) -> ranges.add(Reclaimer.rangeOf(key, value)));
    return ranges;
  }

  private DiskException failure(String what, Exception cause) {
    if (cause instanceof RocksDBException) {
      try {
        Scrubber.markSuspect(folder.store(), String.valueOf(cause.getMessage()));
      } catch (IOException unmarked) {
        cause.addSuppressed(unmarked);
      }
    }
    return new DiskException(what, cause);
  }

  private void stop(DiskException failure) {
    replicaThread.execute(
        () -> {
          throw failure;
        });
  }

  private <T> T read(Read<T> read) {
    waits.begin();
    try {
      return mending(read);
    } catch (RocksDBException e) {
      throw failure("a read failed", e);
    } finally {
      waits.end();
    }
  }

  private <T> T mending(Read<T> read) throws RocksDBException {
    for (int mends = 0; ; mends++) {
      try {
        return read.run();
      } catch (RocksDBException e) {
        if (mends == MOST_MENDS || !mender.mends(e)) {
          throw e;
        }
      }
    }
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return read(() -> Optional.ofNullable(db.get(key))).orElse(null);
  }

  @Override
  public boolean contains(byte[] key) {
    return read(() -> db.get(key, NO_ROOM) != RocksDB.NOT_FOUND);
  }

  @Override
  public void scan(byte[] prefix, byte[] from, Visitor visitor) {
    waits.begin();
    try (RocksIterator pairs = db.newIterator()) {
      byte[] key = null;
      for (pairs.seek(from); pairs.isValid() || resumes(pairs, from, key); pairs.next()) {
        key = pairs.key();
        if (!startsWith(key, prefix) || !visitor.visit(key, pairs.value())) {
          return;
        }
        waits.begin();
      }
    } catch (RocksDBException e) {
      throw failure("a scan failed", e);
    } finally {
      waits.end();
    }
  }

  /** An iterator that met an error looks like one at its end. It goes on once that is mended. */
  private boolean resumes(RocksIterator pairs, byte[] from, byte @Nullable [] last)
      throws RocksDBException {
    try {
      pairs.status();
      return false;
    } catch (RocksDBException e) {
      if (!mender.mends(e)) {
        throw e;
      }
    }
    return mending(
        () -> {
          pairs.seek(last == null ? from : Arrays.copyOf(last, last.length + 1));
          pairs.status();
          return pairs.isValid();
        });
  }

  private static boolean startsWith(byte[] key, byte[] prefix) {
    return key.length >= prefix.length
        && Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length);
  }

  @Override
  public void commit(Batch batch, Runnable whenDurable) {
    writer.execute(
        () -> {
          if (tryToCommit(batch)) {
            replicaThread.execute(whenDurable);
          }
        });
  }

  /** No acknowledgement depends on this. It mends early, and keeps {@code /ready} true. */
  private void takeStockWhileIdle() {
    Runnable task =
        () -> {
          if (tryToCommit(new Batch())) {
            takeStockWhileIdle();
          }
        };
    var unused = writer.schedule(task, TENDING_INTERVAL_NS, TimeUnit.NANOSECONDS);
  }

  /** Returns false if it has had to stop the node. */
  private boolean tryToCommit(Batch batch) {
    waits.begin();
    try {
      boolean writes = !batch.changes().isEmpty();
      if (writes) {
        write(batch);
      }
      takeStock(writes);
      return true;
    } catch (RocksDBException | IOException e) {
      stop(failure("a write failed", e));
    } catch (DiskException e) {
      stop(e);
    } finally {
      waits.end();
    }
    return false;
  }

  private void takeStock(boolean hasWritten) throws RocksDBException, IOException {
    waits.begin();
    if (!DataFolder.isStill(folder.store().resolve("LOCK"), lockKey)) {
      throw new DiskException("the store has been deleted or replaced in " + folder.store());
    }
    if (mark.mend()) {
      log.accept("mending the store: " + CommitMark.FILE + " has been deleted, cut or replaced");
      folder.syncStore();
    }
    tuning.backgroundFailure.ask(db, headroom);
    boolean lackedFiles = lacksFiles;
    RocksDBException failed = tuning.backgroundFailure.first();
    Inventory.Flaw flaw = inventory.findFlaw(hasWritten);
    if (flaw != null && flaw.isMendable()) {
      log.accept("mending the store: " + flaw.words());
      flush();
      flaw = inventory.findFlaw(/* hasWritten= */ false);
    }
    note(flaw);
    // To stop while it lacks files would close tables that may have no other copy.
    if (failed != null && (mender.mends(failed) || lackedFiles || lacksFiles)) {
      log.accept("upkeep of the store failed, and is begun again: " + failed.getMessage());
      tuning.backgroundFailure.forgive();
    } else if (failed != null) {
      throw failure("upkeep of the store failed", failed);
    }
    flusher.retry();
  }

  private void note(Inventory.@Nullable Flaw flaw) {
    if (flaw != null && !lacksFiles) {
      log.accept("the next start would set the store aside: " + flaw.words());
    }
    lacksFiles = flaw != null;
  }

  /** Makes a table of what the logs should hold, and a new log, manifest and {@code CURRENT}. */
  private void flush() throws RocksDBException, IOException {
    write(new Batch()); // RocksDB keeps them all if it has nothing to flush.
    waits.begin();
    flusher.begin();
    while (!flusher.isDone()) {
      Inventory.Flaw lost = flusher.retry() ? inventory.findLostTable() : null;
      if (lost != null) {
        // The disk answers, so the watchdog must not close the deleted tables.
        note(lost);
        waits.begin();
      }
      LockSupport.parkNanos(FLUSH_POLL_NS);
    }
  }

  /** For the others who use this disk, so that their waits are watched too. */
  public Waits waits() {
    return waits;
  }

  @Override
  public boolean isStalled() {
    return waits.isStalled();
  }

  @Override
  public boolean lacksFiles() {
    return lacksFiles;
  }

  private void write(Batch batch) throws RocksDBException, IOException {
    headroom.lendForWriting(batch.bytes());
    try (WriteBatch rocks = new WriteBatch()) {
      for (Batch.Change change : batch.changes()) {
        if (change instanceof Batch.Put put) {
          rocks.put(put.key(), put.value());
        } else if (change instanceof Batch.Delete delete) {
          rocks.delete(delete.key());
        } else if (change instanceof Batch.DeleteRange range) {
          rocks.deleteRange(range.from(), range.to());
          Reclaimer.remind(rocks, range);
        }
      }
      mark.advance(rocks);
      db.write(synced, rocks);
      mark.note();
    }
    if (batch.changes().stream().anyMatch(Batch.DeleteRange.class::isInstance)) {
      keepUp(0, this::reclaim);
    }
  }

  @Override
  public long placeId() {
    return placeId;
  }

  @Override
  public boolean replacesDamaged() {
    return Files.exists(folder.aside());
  }

  @Override
  public long freeBytes() {
    return headroom.hasInodes() ? read(folder::freeBytes) : 0;
  }

  @Override
  public boolean hasRoomFor(long bytes) {
    hasPulled = true;
    return read(() -> headroom.hasRoomFor(bytes));
  }

  /** The caller must have stopped every thread that reads: RocksDB crashes on a closed handle. */
  @Override
  public void close() throws IOException {
    writer.shutdown();
    upkeep.shutdown();
    reclaimer.cancel();
    try {
      if (!writer.awaitTermination(Waits.LIMIT_SECONDS, TimeUnit.SECONDS)
          || !upkeep.awaitTermination(Waits.LIMIT_SECONDS, TimeUnit.SECONDS)) {
        throw new IOException("a write to the disk has not returned");
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted while closing the store", e);
    }
    db.close();
    inventory.close();
    mark.close();
    synced.close();
    reclaimer.close();
    tuning.close();
    folder.close();
  }
}
