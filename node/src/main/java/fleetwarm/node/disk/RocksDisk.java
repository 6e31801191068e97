package fleetwarm.node.disk;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Status;
import org.rocksdb.WALRecoveryMode;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * A disk on RocksDB. Every commit is one synced write on a thread of its own. RocksDB syncs its log
 * before it shows a write to readers, so they see only what is durable.
 */
public final class RocksDisk implements Disk, AutoCloseable {
  private static final long WRITE_BUFFER_BYTES = 32 << 20;
  private static final long BLOCK_CACHE_BYTES = 64 << 20;
  private static final byte[] NO_ROOM = new byte[0];

  private final DataFolder folder;
  private final Executor replicaThread;
  private final LRUCache cache;
  private final BloomFilter filter;
  private final Options options;
  private final WriteOptions synced;
  private final RocksDB db;
  private final CommitMark mark;
  private final long placeId;
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(task -> new Thread(task, "disk"));

  /** Opens the store in a data folder. One that is damaged is set aside for an empty one. */
  public RocksDisk(Path path, Executor replicaThread, Consumer<String> log) throws IOException {
    this.replicaThread = replicaThread;
    folder = new DataFolder(path);
    try {
      NativeLibrary.load();
      cache = new LRUCache(BLOCK_CACHE_BYTES);
      filter = new BloomFilter(10);
      options = options(cache, filter);
      synced = new WriteOptions().setSync(true);
      db = openOrReplace(folder, options, log);
      mark = new CommitMark(db, folder.store());
      placeId = folder.placeId();
    } catch (RocksDBException | IOException e) {
      folder.close();
      throw new IOException("cannot open the store in " + path + ": " + e.getMessage(), e);
    }
  }

  private static Options options(LRUCache cache, BloomFilter filter) {
    return new Options()
        .setCreateIfMissing(true)
        // A torn last write is normal after a power loss, so recovery stops at the first bad
        // record. The commit mark shows if that lost anything that had been synced.
        .setWalRecoveryMode(WALRecoveryMode.PointInTimeRecovery)
        .setAllowFAllocate(false)
        .setWriteBufferSize(WRITE_BUFFER_BYTES)
        .setMaxWriteBufferNumber(3)
        .setMemtablePrefixBloomSizeRatio(0.05)
        .setMemtableWholeKeyFiltering(true)
        .setCompressionType(CompressionType.LZ4_COMPRESSION)
        .setMaxOpenFiles(512)
        .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
        .setKeepLogFileNum(2)
        .setTableFormatConfig(
            new BlockBasedTableConfig()
                .setBlockCache(cache)
                // Otherwise they take memory in proportion to the store.
                .setCacheIndexAndFilterBlocks(true)
                .setPinL0FilterAndIndexBlocksInCache(true)
                .setBlockSize(16 << 10)
                .setFilterPolicy(filter));
  }

  private static RocksDB openOrReplace(DataFolder folder, Options options, Consumer<String> log)
      throws RocksDBException, IOException {
    try {
      return openVerified(folder, options);
    } catch (RocksDBException e) {
      if (!isDamage(e)) {
        throw e;
      }
      Path aside = folder.setStoreAside();
      log.accept("the store is damaged (" + e.getMessage() + "); moved it to " + aside);
      return openVerified(folder, options);
    }
  }

  private static RocksDB openVerified(DataFolder folder, Options options)
      throws RocksDBException, IOException {
    RocksDB db = RocksDB.open(options, folder.store().toString());
    try {
      db.verifyChecksum();
      CommitMark.check(db, folder.store());
      return db;
    } catch (RocksDBException | IOException e) {
      db.close();
      throw e;
    }
  }

  /** Bad or missing files are damage. A full disk or a lack of permission leaves the data whole. */
  private static boolean isDamage(RocksDBException e) {
    Status status = e.getStatus();
    return status != null
        && (status.getCode() == Status.Code.Corruption
            || String.valueOf(e.getMessage()).contains("No such file or directory"));
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    try {
      return db.get(key);
    } catch (RocksDBException e) {
      throw new DiskException("a read failed", e);
    }
  }

  @Override
  public boolean contains(byte[] key) {
    try {
      return db.get(key, NO_ROOM) != RocksDB.NOT_FOUND;
    } catch (RocksDBException e) {
      throw new DiskException("a read failed", e);
    }
  }

  @Override
  public void scan(byte[] prefix, byte[] from, Visitor visitor) {
    try (RocksIterator pairs = db.newIterator()) {
      for (pairs.seek(from); pairs.isValid(); pairs.next()) {
        byte[] key = pairs.key();
        if (!startsWith(key, prefix) || !visitor.visit(key, pairs.value())) {
          return;
        }
      }
      // An iterator that met an error looks like one at its end.
      pairs.status();
    } catch (RocksDBException e) {
      throw new DiskException("a scan failed", e);
    }
  }

  private static boolean startsWith(byte[] key, byte[] prefix) {
    return key.length >= prefix.length
        && Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length);
  }

  @Override
  public void commit(Batch batch, Runnable whenDurable) {
    writer.execute(
        () -> {
          try {
            write(batch);
            replicaThread.execute(whenDurable);
          } catch (RocksDBException | IOException e) {
            replicaThread.execute(
                () -> {
                  throw new DiskException("a write failed", e);
                });
          }
        });
  }

  private void write(Batch batch) throws RocksDBException, IOException {
    try (WriteBatch rocks = new WriteBatch()) {
      for (Batch.Change change : batch.changes()) {
        if (change instanceof Batch.Put put) {
          rocks.put(put.key(), put.value());
        } else if (change instanceof Batch.Delete delete) {
          rocks.delete(delete.key());
        } else if (change instanceof Batch.DeleteRange range) {
          rocks.deleteRange(range.from(), range.to());
        }
      }
      mark.advance(rocks);
      db.write(synced, rocks);
      mark.note();
    }
  }

  @Override
  public long placeId() {
    return placeId;
  }

  @Override
  public long freeBytes() {
    return folder.freeBytes();
  }

  /** The caller must have stopped every thread that reads: RocksDB crashes on a closed handle. */
  @Override
  public void close() throws IOException {
    writer.shutdown();
    try {
      if (!writer.awaitTermination(5, TimeUnit.SECONDS)) {
        throw new IOException("a write to the disk has not returned");
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted while closing the store", e);
    }
    db.close();
    mark.close();
    synced.close();
    options.close();
    filter.close();
    cache.close();
    folder.close();
  }
}
