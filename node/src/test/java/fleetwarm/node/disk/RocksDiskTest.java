package fleetwarm.node.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RocksDiskTest {
  @TempDir Path folder;
  private final List<String> log = new ArrayList<>();

  @Test
  void open_lastWriteTorn_keepsAllBeforeIt() throws IOException {
    try (RocksDisk disk = open()) {
      put(disk, 1);
      put(disk, 2);
    }
    byte[] written = Files.readAllBytes(writeAheadLog());
    Files.write(writeAheadLog(), Arrays.copyOf(written, written.length - 3));
    try (RocksDisk disk = open()) {
      assertThat(disk.contains(new byte[] {1})).isTrue();
      assertThat(disk.contains(new byte[] {2})).isFalse();
    }
    assertThat(log).isEmpty();
  }

  @Test
  void open_commitMissingFromTheMiddle_setsTheStoreAside() throws IOException {
    try (RocksDisk disk = open()) {
      put(disk, 1);
    }
    int secondEnd;
    try (RocksDisk disk = open()) {
      put(disk, 2);
      secondEnd = (int) Files.size(writeAheadLog());
      put(disk, 3);
    }
    byte[] written = Files.readAllBytes(writeAheadLog());
    Files.write(writeAheadLog(), Arrays.copyOfRange(written, secondEnd, written.length));
    try (RocksDisk disk = open()) {
      assertThat(disk.contains(new byte[] {3})).isFalse();
    }
    assertThat(log).singleElement().asString().contains("commits after number 1 are missing");
    assertThat(folder.resolve("damaged")).isNotEmptyDirectory();
  }

  private RocksDisk open() throws IOException {
    return new RocksDisk(folder, Runnable::run, log::add);
  }

  private static void put(Disk disk, int key) {
    Batch batch = new Batch();
    batch.put(new byte[] {(byte) key}, new byte[100]);
    CompletableFuture<Void> durable = new CompletableFuture<>();
    disk.commit(batch, () -> durable.complete(null));
    durable.join();
  }

  private Path writeAheadLog() throws IOException {
    try (Stream<Path> files = Files.list(folder.resolve("store"))) {
      return files
          .filter(file -> file.toString().endsWith(".log"))
          .max(Path::compareTo)
          .orElseThrow();
    }
  }
}
