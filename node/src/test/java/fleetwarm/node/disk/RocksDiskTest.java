package fleetwarm.node.disk;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import fleetwarm.node.LocalCluster;
import fleetwarm.node.replica.Quotas;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class RocksDiskTest {
  @TempDir Path folder;
  private final List<String> log = new CopyOnWriteArrayList<>();
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void open_lastWriteTorn_keepsAllBeforeIt() throws IOException {
    Path lastCommit = folder.resolve("store/last-commit");
    byte[] beforeThePowerLoss;
    try (RocksDisk disk = open()) {
      put(disk, 1);
      beforeThePowerLoss = Files.readAllBytes(lastCommit);
      put(disk, 2);
    }
    Files.write(lastCommit, beforeThePowerLoss);
    Files.write(lastCommit.resolveSibling("twin-mark"), beforeThePowerLoss);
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

  @ParameterizedTest
  @ValueSource(strings = {"MANIFEST", ".log", ".sst", "CURRENT", "OPTIONS", "last-commit"})
  void open_fileCutOrChangedAnywhere_hasEverythingOrIsSetAside(String kind) throws IOException {
    Path whole = folder.resolve("whole");
    for (int run = 0; run < 3; run++) {
      try (RocksDisk disk = new RocksDisk(whole, Runnable::run, log::add, new Waits())) {
        put(disk, 2 * run);
        put(disk, 2 * run + 1);
      }
    }
    Path file = whole.relativize(newest(whole, kind));
    byte[] bytes = Files.readAllBytes(whole.resolve(file));
    for (int at = 0; at < bytes.length; at += 1 + bytes.length / 16) {
      byte[] changed = bytes.clone();
      changed[at] ^= 0x55;
      assertWholeOrSetAside(whole, file, changed, "changed at " + at);
      assertWholeOrSetAside(whole, file, Arrays.copyOf(bytes, at), "cut at " + at);
    }
  }

  @Test
  void open_anyBitOfTheLastCommitsNumberFlipped_keepsTheStore() throws IOException {
    Path file = folder.resolve("store/last-commit");
    try (RocksDisk disk = open()) {
      put(disk, 1);
    }
    byte[] bytes = Files.readAllBytes(file);
    for (int at = 0; at < bytes.length; at++) {
      byte[] changed = bytes.clone();
      changed[at] ^= 0x10;
      Files.write(file, changed);
      try (RocksDisk disk = open()) {
        assertThat(disk.contains(new byte[] {1})).as("byte %s", at).isTrue();
      }
    }
    assertThat(log).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"MANIFEST", ".log", ".sst", "CURRENT", "last-commit"})
  void open_fileIsGone_setsTheStoreAside(String kind) throws IOException {
    for (int run = 0; run < 2; run++) {
      try (RocksDisk disk = open()) {
        put(disk, run);
      }
    }
    Files.delete(newest(folder, kind));
    open().close();
    assertThat(log).singleElement().asString().contains("the store is damaged");
  }

  @Test
  void open_foldersThatAnOperatorMade_syncsEachParent() throws IOException {
    Path data = Files.createDirectories(folder.toRealPath().resolve("made/data"));
    Files.createDirectory(data.resolve("store"));
    Path events = folder.resolve("events.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      new DataFolder(data, new Waits()).close();
      recording.dump(events);
    }
    assertThat(RecordingFile.readAllEvents(events))
        .extracting(event -> event.getString("path"))
        .contains(data.toString(), data.getParent().toString(), folder.toRealPath().toString());
  }

  @Test
  void open_damageBeyondWhatAStartReads_stopsTheNodeAndIsSetAsideNextTime() throws Exception {
    try (RocksDisk disk = open()) {
      fill(disk, 1, 1);
    }
    open().close();
    Path table = newest(folder, ".sst");
    byte[] bytes = Files.readAllBytes(table);
    bytes[bytes.length / 2] ^= 0x55;
    bytes[bytes.length / 2 + (64 << 10)] ^= 0x55; // Parity cannot mend both.
    Files.write(table, bytes);

    CompletableFuture<Runnable> onReplicaThread = new CompletableFuture<>();
    try (RocksDisk disk = openScrubbing(onReplicaThread::complete, 0)) {
      assertThat(log).isEmpty();
      assertThatThrownBy(onReplicaThread.get(30, TimeUnit.SECONDS)::run)
          .isInstanceOf(DiskException.class);
      assertThatThrownBy(() -> disk.scan(new byte[] {1}, new byte[] {1}, (key, value) -> true))
          .isInstanceOf(DiskException.class);
    }
    openScrubbing(Runnable::run, 0).close();
    assertThat(log).singleElement().asString().contains("the store is damaged");
  }

  @Test
  void open_tableChangedAnywhere_isMended() throws Exception {
    Path table = tableWithParity();
    byte[] whole = Files.readAllBytes(table);
    for (int back = 1; back <= whole.length; back += 1 + back / 4) {
      flip(table, whole.length - back, 1);
      try (RocksDisk disk = open()) {
        assertThat(keys(disk)).as("%s bytes before the end: %s", back, log).hasSize(256);
      }
      Files.write(table, whole);
    }
  }

  @Test
  void reads_meetSixtyKibibytesOfDamage_mendItAndGoOn() throws Exception {
    Path table = tableWithParity();
    byte[] whole = Files.readAllBytes(table);
    List<byte[]> keys;
    try (RocksDisk disk = open()) {
      flip(table, 300_001, 60 << 10);
      keys = keys(disk);
      assertThat(keys).hasSize(256).doesNotHaveDuplicates();
    }
    try (RocksDisk disk = open()) {
      flip(table, 500_001, 60 << 10);
      assertThat(keys).allMatch(disk::contains);
    }
    assertThat(table).hasBinaryContent(whole);
  }

  @Test
  void commit_compactionMeetsDamage_mendsItAndGoesOn() throws Exception {
    Path table = tableWithParity();
    try (RocksDisk disk = open()) {
      fill(disk, 1, 30);
      flip(table, 300_001, 1);
      fill(disk, 1, 10);
      LocalCluster.await("the compaction", () -> Files.notExists(table));
      put(disk, 2);
      assertThat(keys(disk)).hasSize(41 * 256);
    }
  }

  @Test
  void commit_upkeepFailedOnlyWhileATableWasLacking_goesOnOnceItIsWhole() throws Exception {
    Path table = tableWithParity();
    byte[] whole = Files.readAllBytes(table);
    BlockingQueue<Runnable> replicaThread = new LinkedBlockingQueue<>();
    try (RocksDisk disk = new RocksDisk(folder, replicaThread::add, log::add, new Waits());
        RandomAccessFile file = new RandomAccessFile(table.toFile(), "rw")) {
      file.setLength(whole.length + 1);
      LocalCluster.await("the lack", disk::lacksFiles);
      LocalCluster.await("a failed search for damage", () -> log.size() > 1);
      file.setLength(whole.length);
      disk.commit(new Batch(), () -> {});
      replicaThread.take().run();
      assertThat(disk.lacksFiles()).isFalse();
    }
  }

  private Path tableWithParity() throws Exception {
    try (RocksDisk disk = open()) {
      fill(disk, 1, 1);
    }
    try (RocksDisk disk = open()) {
      Path table = newest(folder, ".sst");
      Path parity = Path.of(table.toString().replace(".sst", ".parity"));
      LocalCluster.await("the parity", () -> Files.exists(parity) && !disk.lacksFiles());
      return table;
    }
  }

  private static void flip(Path table, int at, int length) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(table.toFile(), "rw")) {
      byte[] bytes = new byte[length];
      file.seek(at);
      file.readFully(bytes);
      for (int i = 0; i < length; i++) {
        bytes[i] ^= 0x55;
      }
      file.seek(at);
      file.write(bytes);
    }
  }

  private static List<byte[]> keys(Disk disk) {
    List<byte[]> keys = new ArrayList<>();
    disk.scan(new byte[] {1}, new byte[] {1}, (key, value) -> keys.add(key));
    return keys;
  }

  @Test
  void open_afterAFailureElsewhere_doesNotWaitToReadEveryTable() throws Exception {
    try (RocksDisk disk = open()) {
      fill(disk, 1, 1);
    }
    open().close();
    Path table = newest(folder, ".sst");
    byte[] bytes = Files.readAllBytes(table);
    bytes[bytes.length / 2] ^= 0x55;
    bytes[bytes.length / 2 + (64 << 10)] ^= 0x55;
    Files.write(table, bytes);
    Scrubber.markSuspect(folder.resolve("store"), "a read failed in another file");

    openScrubbing(stop -> {}, 0).close();

    assertThat(log).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deleteRange_noLaterWrites_givesTheRoomBack(boolean stoppedAtOnce) throws Exception {
    Callable<Boolean> isFreed = () -> storeBytes() < 8 << 20;
    try (RocksDisk disk = open()) {
      fill(disk, 2, 4);
      fill(disk, 1, 80);
      Batch batch = new Batch();
      batch.deleteRange(new byte[] {1}, new byte[] {2});
      commit(disk, batch);
      LocalCluster.await("the room", () -> stoppedAtOnce || isFreed.call());
    }
    try (RocksDisk disk = open()) {
      LocalCluster.await("the room after a start", isFreed);
      List<byte[]> kept = new ArrayList<>();
      disk.scan(new byte[] {2}, new byte[] {2}, (key, value) -> kept.add(key));
      assertThat(kept).hasSize(4 * 256);
    }
  }

  /** A roomy disk would take the commits as a burst, which the next test is about. */
  @Test
  void commit_manyThatDoNotCompress_neverTakeMoreThanTheReserveBeyondTheirSize() throws Exception {
    long excess = 0;
    try (RocksDisk disk =
        new RocksDisk(
            folder, Runnable::run, log::add, new Waits(), 0, /* roomyBytes= */ Long.MAX_VALUE)) {
      for (long mebibytes = 2; mebibytes <= Integer.getInteger("mebibytes", 600); mebibytes += 2) {
        fill(disk, 1, 2);
        excess = Math.max(excess, storeBytes() - (mebibytes << 20));
      }
    }
    assertThat(excess).isLessThan(Quotas.RESERVE_BYTES / 2);
  }

  @Test
  void roomyDisk_holdsTheLargestBurstAndItsCompactionBesideTheReserve() {
    assertThat(Headroom.ROOMY_BYTES - 2 * Tuning.BURST_TABLES * Tuning.WRITE_BUFFER_BYTES)
        .isGreaterThanOrEqualTo(Quotas.RESERVE_BYTES);
  }

  @Test
  void close_whileACommitTakesSeconds_waitsAndFreesTheFolder() throws IOException {
    try (RocksDisk disk = open()) {
      disk.commit(
          new Batch(),
          () ->
              new CompletableFuture<Boolean>().completeOnTimeout(true, 7, TimeUnit.SECONDS).join());
    }
    open().close();
    assertThat(log).isEmpty();
  }

  @Test
  void open_logWasDeletedUnderAnIdleStore_hasItsEntries() throws Exception {
    try (RocksDisk disk = open()) {
      put(disk, 1);
      Files.delete(writeAheadLog());
      LocalCluster.await(
          "a table",
          () ->
              Stream.of(folder.resolve("store").toFile().list())
                  .anyMatch(name -> name.endsWith(".sst")));
    }
    try (RocksDisk disk = open()) {
      assertThat(disk.contains(new byte[] {1})).isTrue();
    }
    assertThat(log).singleElement().asString().startsWith("mending the store");
  }

  static Stream<Arguments> faults() {
    return Stream.of("MANIFEST", ".log", ".sst", "CURRENT", "last-commit")
        .flatMap(
            kind ->
                Stream.of("deleted", "emptied", "cut", "rotated", "copied")
                    .flatMap(
                        how ->
                            Stream.of(
                                Arguments.of(kind, how, true), Arguments.of(kind, how, false))));
  }

  @ParameterizedTest
  @MethodSource("faults")
  void commit_afterAFaultInAFile_lacksFilesJustIfTheNextStartDoes(
      String kind, String how, boolean writes) throws IOException {
    boolean isLost = kind.equals(".sst") && !how.equals("copied");
    try (RocksDisk disk = open()) {
      put(disk, 1);
    }
    try (RocksDisk disk = openScrubbing(Runnable::run, 60_000)) {
      put(disk, 2);
      spoil(newest(folder, kind), how);
      if (writes) {
        put(disk, 3);
      } else {
        commit(disk, new Batch());
      }
      assertThat(disk.lacksFiles()).isEqualTo(isLost);
    }
    try (RocksDisk disk = open()) {
      assertThat(IntStream.of(1, 2, 3).filter(key -> disk.contains(new byte[] {(byte) key})))
          .hasSize(isLost ? 0 : writes ? 3 : 2);
    }
  }

  @Test
  void get_allTablesDeletedRightAfterAStart_readsOn() throws IOException {
    try (RocksDisk disk = open()) {
      fill(disk, 1, 200);
    }
    try (RocksDisk disk = openScrubbing(Runnable::run, 0)) {
      for (File table : folder.resolve("store").toFile().listFiles()) {
        if (table.getName().endsWith(".sst")) {
          Files.deleteIfExists(table.toPath());
        }
      }
      List<byte[]> kept = new ArrayList<>();
      disk.scan(new byte[] {1}, new byte[] {1}, (key, value) -> kept.add(key));
      assertThat(kept).hasSize(200 * 256);
    }
  }

  private void spoil(Path file, String how) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    Path spare = folder.resolve("copy");
    switch (how) {
      case "deleted" -> Files.delete(file);
      case "rotated" -> Files.move(Files.createFile(spare), file, ATOMIC_MOVE);
      case "copied" -> Files.move(Files.write(spare, bytes), file, ATOMIC_MOVE);
      default -> {
        try (RandomAccessFile open = new RandomAccessFile(file.toFile(), "rw")) {
          open.setLength(how.equals("cut") ? bytes.length - 1 : 0);
        }
      }
    }
  }

  /** Writes values that do not compress, under random keys with one first byte. */
  private void fill(Disk disk, int firstByte, int mebibytes) {
    for (int i = 0; i < mebibytes; i++) {
      Batch batch = new Batch();
      for (int pair = 0; pair < 256; pair++) {
        byte[] key = new byte[32];
        byte[] value = new byte[4_096];
        random.nextBytes(key);
        random.nextBytes(value);
        key[0] = (byte) firstByte;
        batch.put(key, value);
      }
      commit(disk, batch);
    }
  }

  private long storeBytes() {
    return Stream.of(folder.resolve("store").toFile().listFiles()).mapToLong(File::length).sum();
  }

  private void assertWholeOrSetAside(Path whole, Path file, byte[] damaged, String how)
      throws IOException {
    Path copy = folder.resolve(how);
    LocalCluster.copy(whole, copy);
    Files.write(copy.resolve(file), damaged);
    log.clear();
    // On a crowded machine, a start's own half second may end before it has read the tables.
    try (RocksDisk disk =
        new RocksDisk(copy, Runnable::run, log::add, new Waits(), 60_000, Headroom.ROOMY_BYTES)) {
      long held =
          IntStream.range(0, 6).filter(key -> disk.contains(new byte[] {(byte) key})).count();
      assertThat(held).as(how).isEqualTo(disk.replacesDamaged() ? 0 : 6);
      assertThat(log.stream().filter(line -> line.startsWith("the store is damaged")))
          .as(how)
          .hasSize(held == 0 ? 1 : 0);
    }
    String table = copy.resolve(file).toString();
    String mending = "mending the store: " + table + " is damaged, so check this disk";
    List<String> others = new ArrayList<>(log);
    others.removeIf(line -> line.startsWith("the store is damaged"));
    if (table.endsWith(".sst") && others.removeIf(mending::equals)) {
      // A compaction may have met the damage before the start did.
      others.removeIf(
          line -> line.startsWith("upkeep of the store failed, and is") && line.contains(table));
    }
    assertThat(others).as(how).isEmpty();
  }

  private RocksDisk open() throws IOException {
    return new RocksDisk(folder, Runnable::run, log::add, new Waits());
  }

  private static void put(Disk disk, int key) {
    Batch batch = new Batch();
    batch.put(new byte[] {(byte) key}, new byte[100]);
    commit(disk, batch);
  }

  private static void commit(Disk disk, Batch batch) {
    CompletableFuture<Void> durable = new CompletableFuture<>();
    disk.commit(batch, () -> durable.complete(null));
    durable.join();
  }

  private Path writeAheadLog() throws IOException {
    return newest(folder, ".log");
  }

  private static Path newest(Path data, String kind) throws IOException {
    try (Stream<Path> files = Files.list(data.resolve("store"))) {
      return files
          .filter(file -> file.getFileName().toString().contains(kind))
          .max(Path::compareTo)
          .orElseThrow();
    }
  }

  private RocksDisk openScrubbing(Executor replicaThread, long scrubMs) throws IOException {
    return new RocksDisk(
        folder, replicaThread, log::add, new Waits(), scrubMs, Headroom.ROOMY_BYTES);
  }
}
