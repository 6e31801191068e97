package fleetwarm.node;

import static fleetwarm.node.TestInstance.BUILD;
import static fleetwarm.node.TestInstance.OTHER_BUILD;
import static fleetwarm.node.TestInstance.seed;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import fleetwarm.client.admin.CacheAdmin;
import fleetwarm.node.replica.Standing;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Cursor;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.Request;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryTest {
  @TempDir Path folder;
  private LocalCluster cluster;

  @AfterEach
  void stop() throws IOException {
    cluster.close();
  }

  @Test
  void formation_oneMemberMissing_waitsForIt() throws Exception {
    cluster = new LocalCluster(folder, 3);
    cluster.start(2, 0);
    assertThat(cluster.settledStanding(0)).isEqualTo(Standing.FORMING);
    assertThat(Wire.get(cluster.address(0), "/live")).startsWith("HTTP/1.1 200");
    assertThat(Wire.get(cluster.address(0), "/ready")).startsWith("HTTP/1.1 503");
    cluster.start(1);
    cluster.awaitReady(0, 1, 2);
    assertThat(Wire.get(cluster.address(0), "/ready")).startsWith("HTTP/1.1 200");
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5, 7})
  void wipe_everyNodeInTurn_losesNothing(int size) throws Exception {
    cluster = new LocalCluster(folder, size).startAll();
    List<Entry> saved = new ArrayList<>();
    for (int member = 0; member < size; member++) {
      cluster.wipe(member);
      saved.addAll(seed(cluster, "without " + member + " r", 20));
      cluster.start(member);
      cluster.awaitReady(member);
    }
    assertHolds(size - 1, saved);
  }

  @Test
  void restart_allAtOnceAndOneStaysDown_losesNothing() throws Exception {
    cluster = new LocalCluster(folder, 3).startAll();
    cluster.stop(2);
    List<Entry> saved = seed(cluster, "r", 1_200);
    cluster.stop(0, 1);
    cluster.start(2);
    assertThat(cluster.settledStanding(2)).isEqualTo(Standing.CATCHING_UP);
    cluster.start(1);
    cluster.awaitStanding(2, Standing.UNCONFIRMED);
    cluster.awaitStanding(1, Standing.UNCONFIRMED);
    assertHolds(2, saved.subList(1_100, 1_200));
    assertThat(entriesOn(2)).isEqualTo(1_200);
    assertRefuses(1, new Request.Publish(BUILD, 0, saved.subList(0, 1), List.of()));
    LocalCluster.await(
        "readiness", () -> Wire.get(cluster.address(2), "/ready").startsWith("HTTP/1.1 200"));
    assertHolds(1, seed(cluster.startAll(), "afterwards", 1));
  }

  @Test
  void emptyDisk_onlyOneOtherNodeUp_saysNotReadyRatherThanAbsent() throws Exception {
    cluster = new LocalCluster(folder, 3).startAll();
    cluster.stop(2);
    List<Entry> saved = seed(cluster, "r", 1);
    cluster.wipe(0);
    cluster.stop(1);
    cluster.start(0, 2);
    assertThat(cluster.settledStanding(0)).isNotEqualTo(Standing.READY);
    assertNotReady(0, saved.get(0));
    assertNotReady(2, saved.get(0));
    cluster.start(1);
    cluster.awaitReady(0);
    assertHolds(0, saved);
  }

  @Test
  void oldDisk_behindWhatAPeerSaw_needsAMajorityOfTheOthers() throws Exception {
    cluster = new LocalCluster(folder, 3).startAll();
    cluster.stop(0);
    LocalCluster.copy(cluster.data(0), folder.resolve("backup"));
    cluster.start(0);
    cluster.awaitReady(0);
    // With node 1 away, a fetch at node 2 makes it read node 0's log.
    cluster.stop(1);
    assertHolds(2, seed(cluster, "seen", 1));
    cluster.start(1);
    cluster.awaitReady(1);
    cluster.stop(2);
    List<Entry> saved = seed(cluster, "r", 5);
    cluster.stop(0, 1);
    cluster.restoreInPlace(0, folder.resolve("backup"));
    cluster.start(0, 2);
    cluster.awaitLog("this member has run on another disk since");
    assertThat(cluster.settledStanding(0)).isEqualTo(Standing.IN_DOUBT);
    assertNotReady(0, saved.get(0));
    cluster.start(1);
    cluster.awaitReady(0);
    assertHolds(0, saved);
  }

  @Test
  void backup_noPeerThatIsUpSawMore_stillWaitsForTheOthers() throws Exception {
    cluster = new LocalCluster(folder, 3).startAll();
    cluster.stop(2);
    cluster.snapshot(0, folder.resolve("backup"));
    List<Entry> saved = seed(cluster, "r", 5);
    cluster.stop(1);
    cluster.wipe(0);
    Files.move(folder.resolve("backup"), cluster.data(0));
    cluster.start(0, 2);
    assertThat(cluster.settledStanding(0)).isEqualTo(Standing.IN_DOUBT);
    assertNotReady(2, saved.get(0));
    cluster.start(1);
    cluster.awaitReady(0);
    assertHolds(0, saved);
  }

  @Test
  void oldDisk_looksWholeAndTheHoldersAreAway_neitherCallsAbsentNorVouches() throws Exception {
    cluster = new LocalCluster(folder, 5).startAll();
    List<Entry> early = seed(cluster, "early", 1);
    assertHolds(0, early);
    cluster.stop(3, 4);
    cluster.snapshot(0, folder.resolve("backup"));
    List<Entry> saved = seed(cluster, "r", 20);
    cluster.stop(0, 1, 2);
    cluster.restoreInPlace(0, folder.resolve("backup"));
    cluster.start(0, 3, 4);
    assertHolds(0, early);
    assertNotReady(0, saved.get(0));
    assertNotReady(3, saved.get(0));

    cluster.wipe(1);
    cluster.start(1);
    cluster.awaitStanding(1, Standing.RECOVERING);
    assertThat(cluster.settledStanding(1)).isEqualTo(Standing.RECOVERING);
    cluster.start(2);
    cluster.awaitReady(0, 1);
    assertHolds(1, saved);
  }

  @Test
  void replace_memberThatAPowerCutKilled_confirmsTheOthers() throws Exception {
    cluster = new LocalCluster(folder, 3).startAll();
    List<Entry> saved = seed(cluster, "r", 5);
    cluster.close();
    cluster.start(0, 1);
    assertHolds(0, saved);
    assertRefuses(0, new Request.Publish(BUILD, 0, saved, List.of()));
    assertRefuses(0, new Request.Follow(BUILD, "", new Cursor(0, new byte[] {0}), 0));
    try (CacheAdmin admin = cluster.admin();
        TestInstance instance = new TestInstance(cluster)) {
      instance.awaitRoutine("r4");
      cluster.wipe(2);
      cluster.start(2);
      cluster.awaitReady(0, 1, 2);
      assertThat(admin.retire(OTHER_BUILD)).isEqualTo(1);
      assertThat(admin.fetch(BUILD, "never saved", "").entries()).isEmpty();
    }
    assertHolds(2, saved);
  }

  @Test
  void twin_thatTheNameDoesNotLeadTo_neverServes() throws Exception {
    cluster = new LocalCluster(folder, 3).startAll();
    List<Entry> saved = seed(cluster, "r", 5);
    try (Node twin = cluster.startTwin(0)) {
      LocalCluster.await("the twin to join", () -> twin.standing() != Standing.FORMING);
      assertThat(cluster.settledStanding(0)).isEqualTo(Standing.READY);
      assertThat(twin.standing()).isEqualTo(Standing.RECOVERING);
    }
    assertHolds(0, saved);
  }

  @Test
  void allFoldersCopied_allMembersUp_goOnByThemselves() throws Exception {
    cluster = new LocalCluster(folder, 3).startAll();
    List<Entry> saved = seed(cluster, "r", 5);
    cluster.close();
    for (int member = 0; member < 3; member++) {
      LocalCluster.copy(cluster.data(member), folder.resolve("copy"));
      cluster.wipe(member);
      Files.move(folder.resolve("copy"), cluster.data(member));
    }
    cluster.startAll();
    cluster.close();
    cluster.start(0, 1);
    cluster.awaitStanding(0, Standing.UNCONFIRMED);
    assertHolds(0, saved);
  }

  @ParameterizedTest
  @CsvSource({
    ".sst, flip",
    ".sst, cut",
    ".sst, delete",
    ".log, flip",
    ".log, cut",
    ".log, delete",
    "MANIFEST, flip",
    "MANIFEST, delete",
    "CURRENT, flip",
    "CURRENT, delete"
  })
  void damagedFile_peersUp_recoversEverything(String kind, String damage) throws Exception {
    cluster = new LocalCluster(folder, 3).startAll();
    List<Entry> saved = new ArrayList<>(seed(cluster, "in a table ", 100));
    cluster.stop(0);
    cluster.start(0);
    cluster.awaitReady(0);
    saved.addAll(seed(cluster, "in the log ", 100));
    assertHolds(0, saved.subList(199, 200));
    cluster.stop(0);
    damage(largest(cluster.data(0), kind), damage);
    cluster.start(0);
    cluster.awaitReady(0);
    assertThat(entriesOn(0)).isEqualTo(200);
    assertHolds(0, List.of(saved.get(0), saved.get(99), saved.get(199)));
  }

  @Test
  void cutOffNode_askedForAnEntry_refusesToVouchForItsAbsence() throws Exception {
    cluster = new LocalCluster(folder, 3).startAll();
    Entry entry = seed(cluster, "r", 1).get(0);
    cluster.stop(1, 2);
    assertNotReady(0, entry);
    cluster.awaitStanding(0, Standing.CUT_OFF);
    assertThat(Wire.get(cluster.address(0), "/ready"))
        .startsWith("HTTP/1.1 503")
        .contains("cut off");
  }

  @Test
  void lostMajority_untilTheLossIsAccepted_staysDown() throws Exception {
    cluster = new LocalCluster(folder, 3).startAll();
    List<Entry> saved = seed(cluster, "r", 10);
    assertHolds(2, saved);
    cluster.wipe(0);
    cluster.wipe(1);
    cluster.start(0, 1);
    assertThat(cluster.settledStanding(0)).isEqualTo(Standing.FORMING);
    cluster.stop(0, 1);
    cluster.acceptLoss = true;
    cluster.start(0);
    assertThat(cluster.settledStanding(0)).isEqualTo(Standing.FORMING);
    cluster.start(1);
    cluster.awaitReady(0, 1);
    cluster.stop(2);
    assertHolds(0, saved);
  }

  @ParameterizedTest
  @CsvSource({"3, 3", "3, 1", "1, 1"})
  void damage_noStoreIsLeft_waitsForAnOperator(int size, int damaged) throws Exception {
    cluster = new LocalCluster(folder, size).startAll();
    Entry saved = seed(cluster, "r", 10).get(0);
    int[] all = IntStream.range(0, size).toArray();
    int last = size - 1;
    cluster.stop(all);
    for (int member : all) {
      if (member < size - damaged) {
        cluster.wipe(member);
      } else {
        damage(largest(cluster.data(member), "MANIFEST"), "delete");
      }
    }
    cluster.start(all);

    cluster.awaitLog("state: waiting for an operator");
    assertThat(cluster.settledStanding(last)).isEqualTo(Standing.LOST);
    assertThat(Wire.get(cluster.address(last), "/ready")).contains(" 503 ", "--accept-loss");
    try (CacheAdmin admin = cluster.admin(last)) {
      assertThat(admin.status().get(0).status().state()).startsWith("waiting for an operator");
    }

    cluster.stop(all);
    for (int member = size - damaged; member < size; member++) {
      Files.move(cluster.data(member).resolve("damaged"), folder.resolve("looked at " + member));
    }
    cluster.start(all);
    assertThat(cluster.settledStanding(last)).isEqualTo(Standing.LOST);
    for (int member : all) {
      assertNotReady(member, saved);
    }

    cluster.stop(all);
    cluster.acceptLoss = true;
    cluster.startAll().stop(all);
    cluster.acceptLoss = false;
    assertHolds(last, seed(cluster.startAll(), "anew", 1));
  }

  /** Earlier releases left the lock's file empty. */
  @ParameterizedTest
  @ValueSource(strings = {"deleted", "deleted, of an earlier release", "emptied"})
  void everyStore_goneFromItsFolder_waitsForAnOperator(String how) throws Exception {
    cluster = new LocalCluster(folder, 3).startAll();
    Entry saved = seed(cluster, "r", 1).get(0);
    cluster.stop(0, 1, 2);
    for (int member = 0; member < 3; member++) {
      LocalCluster.delete(cluster.data(member).resolve("store"));
      if (how.equals("emptied")) {
        Files.createDirectory(cluster.data(member).resolve("store"));
      } else if (how.endsWith("release")) {
        Files.write(cluster.data(member).resolve("lock"), new byte[0]);
      }
    }

    for (int start = 0; start < 2; start++) {
      cluster.start(0, 1, 2);
      for (int member = 0; member < 3; member++) {
        cluster.awaitStanding(member, Standing.LOST);
        assertNotReady(member, saved);
      }
      cluster.stop(0, 1, 2);
    }
    cluster.acceptLoss = true;
    assertHolds(0, seed(cluster.startAll(), "anew", 1));
  }

  @Test
  void oneStore_goneFromItsFolder_isRecoveredWithoutAnOperator() throws Exception {
    cluster = new LocalCluster(folder, 3).startAll();
    List<Entry> saved = seed(cluster, "r", 10);
    cluster.stop(0);
    LocalCluster.delete(cluster.data(0).resolve("store"));

    cluster.start(0);
    cluster.awaitReady(0);
    assertHolds(0, saved);
  }

  @Test
  void firstStart_crashedBeforeTheStoreHadFiles_formsAClusterAtTheNext() throws Exception {
    cluster = new LocalCluster(folder, 1);
    Files.createDirectories(cluster.data(0).resolve("store"));
    Files.createFile(cluster.data(0).resolve("lock"));

    assertHolds(0, seed(cluster.startAll(), "r", 1));
  }

  @Test
  void damage_oneStoreIsLeft_bringsItsEntriesBackOnceTheLossIsAccepted() throws Exception {
    cluster = new LocalCluster(folder, 3).startAll();
    List<Entry> saved = seed(cluster, "r", 10);
    assertHolds(2, saved);
    cluster.stop(0, 1);
    damage(largest(cluster.data(0), "MANIFEST"), "delete");
    damage(largest(cluster.data(1), "MANIFEST"), "delete");
    cluster.start(0, 1);
    cluster.awaitStanding(0, Standing.LOST);

    cluster.stop(0, 1);
    cluster.acceptLoss = true;
    cluster.start(0, 1);
    cluster.awaitReady(0, 1);
    assertHolds(0, saved);
  }

  @Test
  void start_folderInUse_isRefused() throws Exception {
    cluster = new LocalCluster(folder, 1).startAll();
    assertThatThrownBy(() -> cluster.start(0)).hasMessageContaining("another node is using");
  }

  private void assertHolds(int member, List<Entry> entries) throws Exception {
    try (CacheAdmin admin = cluster.admin(member)) {
      for (Entry entry : entries) {
        assertThat(admin.fetch(BUILD, entry.name()).entries()).containsExactly(entry);
      }
    }
  }

  private long entriesOn(int member) throws InterruptedException {
    try (CacheAdmin admin = cluster.admin(member)) {
      return admin.status().get(0).status().builds().get(0).entries();
    }
  }

  private void assertNotReady(int member, Entry entry) throws IOException {
    assertRefuses(member, new Request.FetchName(BUILD, entry.name()));
  }

  private void assertRefuses(int member, Request request) throws IOException {
    assertThat(Wire.ask(cluster.address(member), cluster.key, request))
        .isInstanceOfSatisfying(
            Answer.Refused.class,
            refused -> assertThat(refused.reason()).isEqualTo(Answer.Reason.NOT_READY));
  }

  private static Path largest(Path data, String kind) throws IOException {
    try (Stream<Path> files = Files.list(data.resolve("store"))) {
      return files
          .filter(file -> file.getFileName().toString().contains(kind))
          .max(Comparator.comparingLong(file -> file.toFile().length()))
          .orElseThrow();
    }
  }

  private static void damage(Path file, String damage) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 3] ^= damage.equals("flip") ? (byte) 0x55 : 0;
    Files.delete(file);
    if (!damage.equals("delete")) {
      Files.write(file, damage.equals("cut") ? Arrays.copyOf(bytes, bytes.length / 3) : bytes);
    }
  }
}
