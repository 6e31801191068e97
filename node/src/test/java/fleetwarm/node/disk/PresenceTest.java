package fleetwarm.node.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

class PresenceTest {
  @TempDir Path store;

  @BeforeAll
  static void load() throws IOException {
    NativeLibrary.load();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 50, 120})
  void ensureWrittenAfter_logCutJustBeforeTheWrite_losesNothing(int keptBytes) throws Exception {
    byte[] value = new byte[100];
    Arrays.fill(value, (byte) 7);
    try (Options options = new Options().setCreateIfMissing(true)) {
      try (RocksDB db = RocksDB.open(options, store.toString())) {
        Presence presence = new Presence(db, store, store.resolve("LOCK"));
        write(db, presence, value);
        Presence.LogEnd before = presence.ensureBeforeWrite();
        try (RandomAccessFile log = new RandomAccessFile(files(".log").get(0).toFile(), "rw")) {
          log.setLength(keptBytes);
        }
        db.put(new byte[] {2}, value);
        presence.ensureWrittenAfter(before);
      }
      try (RocksDB db = RocksDB.open(options, store.toString())) {
        assertThat(db.get(new byte[] {1})).isEqualTo(value);
        assertThat(db.get(new byte[] {2})).isEqualTo(value);
      }
    }
  }

  @Test
  void ensureWrittenAfter_wholeLogOfZeroValues_writesNoTable() throws Exception {
    SplittableRandom random = new SplittableRandom(1);
    try (Options options = new Options().setCreateIfMissing(true);
        RocksDB db = RocksDB.open(options, store.toString())) {
      Presence presence = new Presence(db, store, store.resolve("LOCK"));
      for (int i = 0; i < 5_000; i++) {
        write(db, presence, new byte[random.nextInt(2_000)]);
      }
      assertThat(files(".sst")).isEmpty();
    }
  }

  private static void write(RocksDB db, Presence presence, byte[] value)
      throws RocksDBException, IOException {
    Presence.LogEnd before = presence.ensureBeforeWrite();
    db.put(new byte[] {1}, value);
    presence.ensureWrittenAfter(before);
  }

  private List<Path> files(String suffix) throws IOException {
    try (Stream<Path> files = Files.list(store)) {
      return files.filter(file -> file.toString().endsWith(suffix)).toList();
    }
  }
}
