package fleetwarm.node.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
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
  void close() {
    db.close();
    tuning.close();
  }

  @Test
  void findFlaw_whileTablesAndManifestsAreReplaced_findsNone() throws Exception {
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
    try (Stream<Path> files = Files.list(store)) {
      return files.filter(file -> file.toString().endsWith(".log")).findAny().orElseThrow();
    }
  }

  private Void compactOften() throws RocksDBException {
    try (WriteOptions unlogged = new WriteOptions().setDisableWAL(true)) {
      for (int i = 0; i < 100; i++) {
        db.put(unlogged, new byte[] {1}, new byte[] {(byte) i});
        db.compactRange();
      }
    }
    return null;
  }
}
