package fleetwarm.node.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.List;
import java.util.Properties;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.WALRecoveryMode;

/** RocksDB's options, and the native objects that they refer to. */
final class Tuning implements AutoCloseable {
  static final long WRITE_BUFFER_BYTES = 32 << 20;

  /** Writes wait for a compaction once level 0 has so many tables. */
  static final int LEVEL_ZERO_TABLES = 3;

  /** The same where there is room. It holds what 50 seeders publish, about 1.3 GB. */
  static final int BURST_TABLES = 48;

  private static final long BLOCK_CACHE_BYTES = 64 << 20;

  /** A shard must hold the indexes of several large tables. */
  private static final int CACHE_SHARD_BITS = 3;

  private final LRUCache cache = new LRUCache(BLOCK_CACHE_BYTES, CACHE_SHARD_BITS);
  private final BloomFilter filter = new BloomFilter(10);

  final BackgroundFailure backgroundFailure = new BackgroundFailure();

  final Options options =
      withSmallCompactions(withUnchangingManifests())
          .setCreateIfMissing(true)
          .setListeners(List.of(backgroundFailure))
          // A torn last write is normal after a power loss, so recovery stops at the first bad
          // record. The commit mark shows if that lost anything that had been synced.
          .setWalRecoveryMode(WALRecoveryMode.PointInTimeRecovery)
          .setAllowFAllocate(false)
          .setWriteBufferSize(WRITE_BUFFER_BYTES)
          .setMaxWriteBufferNumber(3)
          .setMemtablePrefixBloomSizeRatio(0.05)
          .setMemtableWholeKeyFiltering(true)
          .setCompressionType(CompressionType.LZ4_COMPRESSION)
          // All tables stay open, so peers can recover from them after they have been deleted.
          .setMaxOpenFiles(-1)
          // Waits sees the progress of the calling thread alone.
          .setMaxFileOpeningThreads(1)
          .setAvoidFlushDuringShutdown(true)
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

  /** For checking a table. With the store's cache, its index would not be read from the file. */
  final Options uncached =
      new Options().setTableFormatConfig(new BlockBasedTableConfig().setNoBlockCache(true));

  /**
   * Each change makes a new manifest. RocksDB advises against that for the writes that it costs,
   * but it would append to a manifest that has been cut or replaced, and then delete the log with
   * the only other record of the commits. See journal/checking-the-store.md.
   */
  private static Options withUnchangingManifests() {
    Properties settings = new Properties(); // The second has no setter.
    settings.setProperty("max_manifest_file_size", "1");
    settings.setProperty("max_manifest_space_amp_pct", "0");
    try (DBOptions db = DBOptions.getDBOptionsFromProps(settings);
        ColumnFamilyOptions family = new ColumnFamilyOptions()) {
      return new Options(db, family);
    }
  }

  /** Whether this file of options is of a release from before that, which also wrote no twin. */
  static boolean appendedToManifests(byte[] options) {
    return new String(options, ISO_8859_1)
        .lines()
        .anyMatch(line -> line.matches(" *max_manifest_file_size=[0-9]{2,}"));
  }

  /**
   * A compaction keeps its inputs until it ends, so its size is room that must stay free. Keys are
   * hashes, so the one out of level 0 takes all of that level and of the next, whatever the limit.
   */
  private static Options withSmallCompactions(Options options) {
    return options
        .setLevel0FileNumCompactionTrigger(2)
        .setLevel0SlowdownWritesTrigger(LEVEL_ZERO_TABLES)
        .setLevel0StopWritesTrigger(LEVEL_ZERO_TABLES)
        .setMaxBytesForLevelBase(WRITE_BUFFER_BYTES)
        .setTargetFileSizeBase(8 << 20)
        .setMaxCompactionBytes(96 << 20);
  }

  @Override
  public void close() {
    options.close();
    uncached.close();
    backgroundFailure.close();
    filter.close();
    cache.close();
  }
}
