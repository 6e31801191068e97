package fleetwarm.node.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.CompactionOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteOptions;

class InventoryTest {
  @TempDir Path store;
  private Tuning tuning;
  private RocksDB db;
  private Inventory inventory;

  @BeforeEach
  void open() throws Exception {
    NativeLibrary.load();
    tuning = new Tuning();
    db = RocksDB.open(tuning.options, store.toString());
    inventory = new Inventory(db, store);
  }

  @AfterEach
  void close() throws IOException {
    inventory.close();
    db.close();
    tuning.close();
  }

  @ParameterizedTest
  @CsvSource({
    ".sst, deleted", ".sst, cut", ".sst, rotated", "MANIFEST-, deleted", "MANIFEST-, cut",
    "CURRENT, deleted", "CURRENT, cut", ".log, deleted", ".log, cut", ".log, rotated"
  })
  void findFlaw_fileOfAWatchedStoreSpoilt_findsItAtOnceAndAgain(String kind, String how)
      throws Exception {
    makeWatched();
    db.put(new byte[] {2}, new byte[10]);
    assertThat(inventory.findFlaw(/* hasWritten= */ true)).isNull();
    spoil(newest(kind), how);
    assertThat(inventory.findFlaw(/* hasWritten= */ false)).isNotNull();
    assertThat(inventory.findFlaw(/* hasWritten= */ false)).isNotNull();
  }

  @Test
  void findFlaw_newTableOfAWatchedStoreCutBeforeAnyLook_findsIt() throws Exception {
    makeWatched();
    db.put(new byte[] {2}, new byte[10]);
    flush();
    spoil(newest(".sst"), "cut");
    assertThat(inventory.findFlaw(/* hasWritten= */ false)).isNotNull();
  }

  @Test
  void findFlaw_tableCutAmongMoreChangesThanAWatchHolds_findsIt() throws Exception {
    makeWatched();
    spoil(newest(".sst"), "cut");
    for (int i = 0; i < 1_000; i++) {
      Files.delete(Files.createFile(store.resolve("other" + i)));
    }
    assertThat(inventory.findFlaw(/* hasWritten= */ false)).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void findFlaw_tableCutByItsNameInAnotherFolder_findsIt(boolean isMoved, @TempDir Path other)
      throws Exception {
    makeWatched();
    Path table = newest(".sst");
    Path twin = other.resolve("twin");
    if (isMoved) {
      Files.createSymbolicLink(table, Files.move(table, twin));
    } else {
      Files.createLink(twin, table);
    }
    inventory.close();
    inventory = new Inventory(db, store);
    beginWatching();
    spoil(twin, "cut");
    assertThat(inventory.findFlaw(/* hasWritten= */ false)).isNotNull();
  }

  @Test
  void findFlaw_tableWasLinkedWhileTheStoreWasSmall_findsItsCut(@TempDir Path other)
      throws Exception {
    db.put(new byte[] {1}, new byte[20_000]);
    // Below level 0, no later compaction takes it along.
    db.compactRange();
    Path twin = Files.createLink(other.resolve("twin"), newest(".sst"));
    inventory.close();
    inventory = new Inventory(db, store);
    beginWatching();
    makeWatched();
    spoil(twin, "cut");
    assertThat(inventory.findFlaw(/* hasWritten= */ false)).isNotNull();
  }

  @Test
  void findFlaw_watchedStoreWritesToNewLogs_findsNone() throws Exception {
    makeWatched();
    for (int i = 0; i < 5; i++) {
      flush();
      db.put(new byte[] {2}, new byte[10]);
      assertThat(inventory.findFlaw(/* hasWritten= */ true)).isNull();
    }
  }

  /** Its tables lie in the last level, where no compaction replaces them. */
  private void makeWatched() throws Exception {
    for (int i = 0; i < 3 * Inventory.WATCHED_TABLES; i++) {
      db.put(new byte[] {3, (byte) (i >> 8), (byte) i}, new byte[20_000]);
    }
    flush();
    db.setOptions(MutableColumnFamilyOptions.builder().setDisableAutoCompactions(true).build());
    try (CompactionOptions tiny = new CompactionOptions().setOutputFileSizeLimit(1)) {
      db.compactFiles(tiny, List.of(newest(".sst").toString()), 6, -1, null);
    }
    assertThat(db.getLiveFilesMetaData()).hasSizeGreaterThanOrEqualTo(Inventory.WATCHED_TABLES);
    beginWatching();
  }

  private void beginWatching() throws RocksDBException {
    for (int look = 0; look < 3; look++) {
      assertThat(inventory.findFlaw(/* hasWritten= */ false)).isNull();
    }
  }

  private void flush() throws RocksDBException {
    try (FlushOptions options = new FlushOptions().setWaitForFlush(true)) {
      db.flush(options);
    }
  }

  private static void spoil(Path file, String how) throws IOException {
    if (how.equals("cut")) {
      try (RandomAccessFile open = new RandomAccessFile(file.toFile(), "rw")) {
        open.setLength(open.length() - 1);
      }
    } else {
      Files.delete(file);
    }
    if (how.equals("rotated")) {
      Files.createFile(file);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void findFlaw_whileTablesAndManifestsAreReplaced_findsNone(boolean isWatched) throws Exception {
    if (isWatched) {
      makeWatched();
    }
    FutureTask<Void> compacting = new FutureTask<>(this::compactOften);
    new Thread(compacting).start();
    try {
      while (!compacting.isDone()) {
        db.put(new byte[] {2}, new byte[10]);
        assertThat(inventory.findFlaw(/* hasWritten= */ false)).isNull();
      }
    } finally {
      compacting.get();
    }
  }

  @Test
  void findFlaw_zeroValuesThatEndAnywhereInABlock_findsNone() throws Exception {
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 20_000; i++) {
      db.put(new byte[] {1}, new byte[random.nextInt(i % 1_000 == 0 ? 100_000 : 50)]);
      assertThat(inventory.findFlaw(/* hasWritten= */ true)).isNull();
    }
  }

  @Test
  void findFlaw_anotherProgramsLogInTheFolder_findsNone() throws Exception {
    Files.writeString(store.resolve("20270108.log"), "the backup has run\n");
    db.put(new byte[] {1}, new byte[1]);
    assertThat(inventory.findFlaw(/* hasWritten= */ true)).isNull();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 50, 120, 200})
  void findFlaw_logCutJustBeforeTheWrite_findsIt(int keptBytes) throws Exception {
    byte[] value = new byte[100];
    Arrays.fill(value, (byte) 7);
    for (byte key = 0; key < 2; key++) {
      db.put(new byte[] {key}, value);
      assertThat(inventory.findFlaw(/* hasWritten= */ true)).isNull();
    }
    try (RandomAccessFile log = new RandomAccessFile(log().toFile(), "rw")) {
      log.setLength(keptBytes);
    }
    db.put(new byte[] {2}, value);
    assertThat(inventory.findFlaw(/* hasWritten= */ true).isMendable()).isTrue();
  }

  @Test
  void findFlaw_bitChangedFarBeforeTheLogsEnd_findsIt() throws Exception {
    for (byte key = 0; key < 30; key++) {
      db.put(new byte[] {key}, new byte[100_000]);
      assertThat(inventory.findFlaw(/* hasWritten= */ true)).isNull();
    }
    try (RandomAccessFile log = new RandomAccessFile(log().toFile(), "rw")) {
      log.seek(2_250_000);
      log.write(1);
    }
    Inventory.Flaw flaw = null;
    for (int slice = 0; slice < 4 && flaw == null; slice++) {
      Thread.sleep(260);
      flaw = inventory.findFlaw(/* hasWritten= */ false);
    }
    assertThat(flaw).isNotNull().matches(Inventory.Flaw::isMendable);
  }

  private Path log() throws IOException {
    return newest(".log");
  }

  private Path newest(String kind) throws IOException {
    try (Stream<Path> files = Files.list(store)) {
      return files
          .filter(file -> file.getFileName().toString().contains(kind))
          .max(Comparator.naturalOrder())
          .orElseThrow();
    }
  }

  private Void compactOften() throws RocksDBException {
    try (WriteOptions unlogged = new WriteOptions().setDisableWAL(true)) {
      for (int i = 0; i < 100; i++) {
        db.put(unlogged, new byte[] {1}, new byte[] {(byte) i});
        db.compactRange(new byte[] {1}, new byte[] {2});
      }
    }
    return null;
  }
}
