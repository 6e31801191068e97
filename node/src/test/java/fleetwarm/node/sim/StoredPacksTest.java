package fleetwarm.node.sim;

import static fleetwarm.node.sim.SimCanary.BUILD;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.node.serve.Budgets;
import fleetwarm.protocol.Chunk;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Label;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Repair;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.Sealer;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A pack that is built anew gets another name, so the folder shows whether one was. */
class StoredPacksTest {
  private static final Budgets SMALL_SLICES =
      new Budgets(2_000, 1 << 20, 1 << 20, 1 << 20, 1 << 20, 1_024, 1_024);

  private SimCluster cluster;
  private SimCanary canary;
  private SimNode node;
  private boolean isLeftOut;

  @BeforeEach
  void seed(@TempDir Path folder) {
    cluster = new SimCluster(SMALL_SLICES, folder);
    node = cluster.nodes.get(0);
    canary = new SimCanary(cluster.world, cluster.nodes.size(), this::publishedTo);
    canary.isCalm = true;
    publish(60);
    cluster.runFor(30_000);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void boot_afterARestart_getsTheStoredPackAndWhatWasSavedSince() throws IOException {
    List<Path> stored = files();
    cluster.stop(node);
    publish(2);
    cluster.start(node, 500);

    assertHasAllSaved(boot());
    assertThat(files()).isNotEmpty().containsAll(stored);
  }

  @Test
  void download_breaksWhileTheBuildGrowsAndTheNodeRestarts_goesOnWhereItStopped() {
    SimReader reader = new SimReader(cluster, node);
    reader.segmentsLeft = 2;
    cluster.runUntil(() -> reader.segmentsLeft < 0);
    List<Path> stored = files();
    publish(25);
    cluster.runFor(10_000);
    assertThat(files()).as("a newer pack is stored").anyMatch(file -> !stored.contains(file));
    cluster.stop(node);
    cluster.start(node, 3_000);

    reader.resume();
    cluster.runUntil(() -> reader.hasWholePack);

    assertHasAllSaved(List.copyOf(reader.arrivedAtMs.keySet()));
    assertThat(reader.repeats).isZero();
  }

  @Test
  void download_beginsJustAfterASeedingAndTheNodeRestarts_goesOnWhereItStopped() {
    publish(180);
    long routines = canary.saved.stream().map(SimCanary.Made::routine).distinct().count();
    SimReader reader = new SimReader(cluster, node);
    reader.segmentsLeft = 1;
    for (cluster.runUntil(() -> reader.segmentsLeft < 0);
        reader.arrivedAtMs.size() < routines / 2;
        cluster.runUntil(() -> reader.segmentsLeft < 0)) {
      reader.resume();
      reader.segmentsLeft = 1;
    }
    cluster.runFor(5_000);
    cluster.stop(node);
    cluster.start(node, 3_000);

    reader.resume();
    cluster.runUntil(() -> reader.hasWholePack);

    assertHasAllSaved(List.copyOf(reader.arrivedAtMs.keySet()));
    assertThat(reader.repeats).isZero();
  }

  @Test
  void tend_buildGrowsByPullsAlone_storesANewPackUnasked() {
    cluster.runFor(3_700_000); // Its channels close.
    List<Path> stored = files();
    isLeftOut = true;
    publish(30);
    cluster.runFor(30_000);

    assertThat(files()).hasSameSizeAs(stored).doesNotContainAnyElementsOf(stored);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.3, 0.6, 0.9, 0.98, 0.999})
  void boot_storedPackIsDamaged_getsANewOne(double where) throws IOException {
    cluster.stop(node);
    List<Path> stored = files();
    for (Path file : stored) {
      byte[] bytes = Files.readAllBytes(file);
      bytes[(int) (where * bytes.length)] ^= 1;
      Files.write(file, bytes);
    }

    assertIsMadeAnew(stored);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.5, 0.999})
  void boot_storedPackIsTorn_getsANewOne(double kept) throws IOException {
    cluster.stop(node);
    List<Path> stored = files();
    for (Path file : stored) {
      try (FileChannel channel = FileChannel.open(file, WRITE)) {
        channel.truncate((long) (kept * channel.size()));
      }
    }

    assertIsMadeAnew(stored);
  }

  @Test
  void boot_keysHaveChanged_getsANewPack() throws IOException {
    cluster.stop(node);
    cluster.sealer = new Sealer(FleetKey.generate());

    assertIsMadeAnew(files());
  }

  /** The store uses the same numbers again for other records, which the pack seems to cover. */
  @Test
  void boot_storeIsSetBackToBeforeThePack_getsAllThatWasSaved() throws IOException {
    NavigableMap<byte[], byte[]> old = node.disk.copy();
    publish(30);
    cluster.runFor(30_000);
    cluster.stop(node);
    node.disk.restore(old);
    publish(3);
    node.start(); // With no service yet, so that its log grows past the pack's end first.
    for (int i = 0; i < 45; i++) {
      publish(1);
      cluster.runFor(400);
    }

    assertIsMadeAnew(files());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void boot_buildWasSeededAgainWhileTheNodeWasDown_getsTheNewCodeFirst(boolean heardOfTheRequest) {
    saveVariant(1);
    cluster.runFor(30_000);
    if (!heardOfTheRequest) {
      cluster.stop(node);
    }
    Note request = Repair.of(0).then(Repair.Stage.RESEED_ASKED, 1).note();
    save(request.entry(BUILD, ""), request.chunk());
    if (heardOfTheRequest) {
      boot(); // As the seeder does.
      cluster.runFor(30_000);
      cluster.stop(node);
    }
    Entry newer = saveVariant(2);
    node.start();
    cluster.runFor(3_000);
    cluster.start(node, 0);

    SimReader reader = new SimReader(cluster, node);
    cluster.runUntil(() -> reader.hasWholePack);
    assertThat(reader.firstVariants).containsEntry("hot", newer.variant());
  }

  @Test
  void tend_buildIsRetired_deletesItsPacks() throws IOException {
    canary.retire();
    cluster.runFor(3_000);

    assertThat(files()).isEmpty();
    assertThat(boot()).isEmpty();
  }

  @Test
  void tend_diskRunsShort_deletesPacks() {
    assertThat(files()).isNotEmpty();
    node.disk.full = true;
    cluster.runFor(1_500);

    assertThat(files()).isEmpty();
  }

  private void assertIsMadeAnew(List<Path> stored) throws IOException {
    cluster.start(node, 0);
    assertHasAllSaved(boot());
    cluster.runFor(30_000);
    assertThat(files()).isNotEmpty().doesNotContainAnyElementsOf(stored);
  }

  private void assertHasAllSaved(List<String> routines) {
    assertThat(routines).containsAll(canary.saved.stream().map(SimCanary.Made::routine).toList());
  }

  private List<SimService> publishedTo() {
    return cluster.services().stream().filter(to -> !isLeftOut || !to.node.equals(node)).toList();
  }

  private void publish(int batches) {
    for (int i = 0; i < batches; i++) {
      canary.publish();
      cluster.runFor(100);
    }
  }

  private Entry saveVariant(int number) {
    Chunk code = Chunk.of(new byte[] {(byte) number});
    Entry entry = Entry.of(new Label(BUILD, "hot", "a", 1, 1), code.hash(), List.of());
    save(entry, code);
    return entry;
  }

  private void save(Entry entry, Chunk code) {
    canary.sendToAll(new Request.Publish(BUILD, 0, List.of(entry), List.of(code)), answer -> {});
    cluster.runFor(1_000);
  }

  private List<Path> files() {
    File[] files = SimService.folderOf(cluster.folder, node).resolve("packs").toFile().listFiles();
    return Stream.of(files).map(File::toPath).toList();
  }

  /** The routines of a whole pack. */
  private List<String> boot() {
    SimReader reader = new SimReader(cluster, node);
    cluster.runUntil(() -> reader.hasWholePack);
    return List.copyOf(reader.arrivedAtMs.keySet());
  }
}
