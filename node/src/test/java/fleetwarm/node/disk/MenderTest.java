package fleetwarm.node.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.EnvOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

class MenderTest {
  @TempDir Path folder;

  @Test
  void mends_failureHeardOfAfterTheMendedTableWasCompactedAway_isMended() throws Exception {
    Path store = Files.createDirectory(folder.resolve("store"));
    Path table = store.resolve("000014.sst");
    RocksDBException failure = new RocksDBException("block checksum mismatch in " + table);
    NativeLibrary.load();
    try (Tuning tuning = new Tuning();
        EnvOptions env = new EnvOptions();
        SstFileWriter writer = new SstFileWriter(env, tuning.uncached)) {
      Mender mender = new Mender(store, tuning.uncached, new Waits(), line -> {});
      assertThat(mender.mends(failure)).as("a table that is just gone").isFalse();
      writer.open(table.toString());
      writer.put(new byte[] {1}, new byte[100]);
      writer.finish();
      Parity.of(table, new Waits()).write(store.resolve("000014.parity"));
      byte[] bytes = Files.readAllBytes(table);
      bytes[0] ^= 1;
      Files.write(table, bytes);
      assertThat(mender.mends(failure)).isTrue();
      Files.delete(table);
      assertThat(mender.mends(failure)).isTrue();
    }
  }
}
