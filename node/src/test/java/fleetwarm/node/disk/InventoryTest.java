package fleetwarm.node.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rocksdb.FlushOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

class InventoryTest {
  private long changes;

  @Test
  void refresh_whileTablesAndManifestsAreReplaced_lacksNothing(@TempDir Path store)
      throws Exception {
    NativeLibrary.load();
    try (Options options = new Options().setCreateIfMissing(true).setMaxManifestFileSize(1);
        RocksDB db = RocksDB.open(options, store.toString())) {
      FutureTask<Boolean> compacting = new FutureTask<>(() -> compact(db), true);
      new Thread(compacting).start();
      boolean hasLacked = false;
      try {
        while (!compacting.isDone()) {
          hasLacked |= lacksFiles(db, store);
        }
      } finally {
        compacting.get();
      }
      assertThat(hasLacked).isFalse();
    }
  }

  @Test
  void refresh_oneInventoryWhileManifestsAreReplaced_lacksNothing(@TempDir Path store)
      throws Exception {
    NativeLibrary.load();
    try (Options options = new Options().setCreateIfMissing(true).setMaxManifestFileSize(1);
        RocksDB db = RocksDB.open(options, store.toString())) {
      Inventory inventory = new Inventory(db, store);
      FutureTask<Boolean> compacting = new FutureTask<>(() -> compact(db), true);
      new Thread(compacting).start();
      boolean hasLacked = false;
      try {
        while (!compacting.isDone()) {
          hasLacked |= lacksFilesNow(inventory, store);
        }
      } finally {
        compacting.get();
      }
      assertThat(hasLacked).isFalse();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "MANIFEST, copy, true",
    "MANIFEST, cut, true",
    "MANIFEST, move, false",
    ".sst, copy, false",
    ".sst, cut, true",
    "CURRENT, copy, false",
    "CURRENT, cut, true",
    "CURRENT, older, true"
  })
  void refresh_fileWasTouched_lacksItIfAStartWould(
      String kind, String how, boolean lacks, @TempDir Path store) throws Exception {
    NativeLibrary.load();
    try (Options options = new Options().setCreateIfMissing(true);
        RocksDB db = RocksDB.open(options, store.toString())) {
      writeTable(db);
      Inventory inventory = new Inventory(db, store);
      assertThat(lacksFilesNow(inventory, store)).isFalse();
      Path file = newest(store, kind);
      Path spare = store.resolve("spare");
      byte[] bytes = Files.readAllBytes(file);
      switch (how) {
        case "copy" ->
            Files.move(Files.write(spare, bytes), file, StandardCopyOption.REPLACE_EXISTING);
        case "cut" -> Files.write(file, Arrays.copyOf(bytes, bytes.length / 2));
        case "older" -> Files.writeString(file, "MANIFEST-000001\n");
        default -> {
          Files.move(file, spare);
          assertThat(lacksFilesNow(inventory, store)).isTrue();
          Files.move(spare, file);
        }
      }
      assertThat(lacksFilesNow(inventory, store)).isEqualTo(lacks);
      writeTable(db);
      assertThat(lacksFilesNow(inventory, store)).isEqualTo(lacks);
    }
  }

  private boolean lacksFilesNow(Inventory inventory, Path store)
      throws RocksDBException, IOException {
    Files.setLastModifiedTime(store, FileTime.fromMillis(1_000 * ++changes));
    inventory.refresh();
    return inventory.lacksFiles();
  }

  private static void writeTable(RocksDB db) throws RocksDBException {
    db.put(new byte[] {1}, new byte[] {1});
    try (FlushOptions options = new FlushOptions()) {
      db.flush(options.setWaitForFlush(true));
    }
  }

  private static Path newest(Path store, String kind) throws IOException {
    try (Stream<Path> files = Files.list(store)) {
      return files
          .filter(file -> file.getFileName().toString().contains(kind))
          .max(Path::compareTo)
          .orElseThrow();
    }
  }

  private static boolean lacksFiles(RocksDB db, Path store) throws RocksDBException, IOException {
    Inventory inventory = new Inventory(db, store);
    inventory.refresh();
    return inventory.lacksFiles();
  }

  private static void compact(RocksDB db) {
    try {
      for (int i = 0; i < 100; i++) {
        db.put(new byte[] {1}, new byte[] {(byte) i});
        db.compactRange();
      }
    } catch (RocksDBException e) {
      throw new IllegalStateException(e);
    }
  }
}
