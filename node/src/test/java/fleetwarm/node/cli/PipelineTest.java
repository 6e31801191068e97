package fleetwarm.node.cli;

import static fleetwarm.node.TestInstance.BUILD;
import static fleetwarm.node.TestInstance.OTHER_BUILD;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import fleetwarm.client.Address;
import fleetwarm.client.Approach;
import fleetwarm.client.CacheClient;
import fleetwarm.client.Candidacy;
import fleetwarm.client.Publication;
import fleetwarm.client.admin.CacheAdmin;
import fleetwarm.node.LocalCluster;
import fleetwarm.node.TestInstance;
import fleetwarm.node.cli.CommandsTest.Result;
import fleetwarm.node.replica.Quotas;
import fleetwarm.node.replica.Standing;
import fleetwarm.node.store.StandIns;
import fleetwarm.protocol.BuildNotes;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Run;
import fleetwarm.protocol.Run.State;
import fleetwarm.protocol.Stance;
import fleetwarm.protocol.Traits;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Names, seeders' runs and pins, through the commands that a deploy would run. */
class PipelineTest {
  private static final int PATIENCE_MS = 30_000;

  /** Its clock is ahead of ours, so each seeder takes its turn after the last. */
  private static final Run BEGUN =
      new Run("main", "", Long.MAX_VALUE / 1_000_000, "1", "", State.WAITING, "a test");

  @TempDir Path folder;
  private LocalCluster cluster;

  @BeforeEach
  void create() throws Exception {
    cluster = new LocalCluster(folder, 3);
    cluster.key.create(folder.resolve("key"));
  }

  @AfterEach
  void stop() throws Exception {
    cluster.close();
  }

  @Test
  void await_eachStageOfASeeder_saysWhatIsMissing() throws Exception {
    assertNotSeeded("main", "no node is ready");
    cluster.startAll();
    assertNotSeeded("main", "no seeder named 'main'");
    try (CacheClient seeder = startSeeder(BUILD, BEGUN)) {
      assertNotSeeded("main", "waits for a test");
      seeder.reportSeeded(1);
      work(seeder, State.SAVING);
      assertNotSeeded("main", "has not saved all its code: 1 entries are saved");

      work(seeder, State.SEEDED);
      assertSeeded("--name=main");
    }
    assertThat(run("status").out()).containsPattern(BUILD + " +0 +1 .* 100% .* main");
    try (TestInstance consumer = new TestInstance(cluster).awaitBoot()) {
      assertThat(consumer.routines()).containsExactly("r");
    }
  }

  @Test
  void vouch_seederWithNoSource_reachesItButNoLaterOne() throws Exception {
    cluster.startAll();
    assertThat(run("vouch", "--name=main").err()).contains("no seeder to vouch for");
    for (int i = 0; i < 2; i++) {
      try (CacheClient seeder = startSeeder(BUILD, BEGUN.with(State.WAITING, ""))) {
        assertThat(
                run("await", "--name=main", "--run=1", "--timeout=" + (i == 0 ? "1h" : "0s")).err())
            .contains("no source of evidence", "--while");
        assertThat(seeder.isVouchedFor()).isFalse();

        assertThat(run("vouch", "--name=main").status()).isZero();

        LocalCluster.await("the operator's word", seeder::isVouchedFor);
        assertNotSeeded("main", "is vouched for, but has not answered");
      }
    }
  }

  @Test
  void vouch_laterTwinsHaveEnded_reachesTheOneThatRunsAndAwaitWaitsForIt() throws Exception {
    cluster.startAll();
    try (CacheClient seeder = startSeeder(BUILD, BEGUN)) {
      ran(BUILD, BEGUN, State.ENDED);
      ran(BUILD, BEGUN, State.ENDED);

      assertThat(run("vouch", "--name=main").status()).isZero();

      LocalCluster.await("the operator's word", seeder::isVouchedFor);
      assertNotSeeded("main", "is vouched for, but has not answered");
      work(seeder, State.SEEDED);
      assertSeeded("--name=main");
    }
  }

  @Test
  void await_buildRetiredUnderItsSeeder_isNotSeededByCodeThatIsGone() throws Exception {
    cluster.startAll();
    try (CacheClient seeder = startSeeder(BUILD, BEGUN)) {
      work(seeder, State.SAVING);
      assertThat(run("retire", "main").out()).contains(BUILD + " (main)");

      seeder.publish("r", 1, new byte[1], List.of());
      seeder.reportRun(State.SEEDED, "a test");
      assertThat(seeder.save(PATIENCE_MS))
          .startsWith("the build was retired")
          .doesNotContain("notes");
      assertNotSeeded("main", "its build was retired");
    }
  }

  @Test
  void await_buildSeededUnderAnotherName_waitsForASeederOfThisOne() throws Exception {
    cluster.startAll();
    seed(BUILD, "shop");
    try (CacheClient seeder = startSeeder(BUILD, BEGUN)) {
      assertNotSeeded("main", "waits for a test");
      work(seeder, State.SEEDED);
    }

    assertSeeded("--name=main");
    assertSeeded("--name=shop");
  }

  @Test
  void await_seederThatFindsItCannotSeed_failsAlsoAfterItsFinalNote() throws Exception {
    cluster.startAll();
    try (CacheClient seeder = startSeeder(BUILD, BEGUN)) {
      ran(BUILD, BEGUN, State.SAVING);
      work(seeder, State.SEEDED);
      seeder.reportRun(State.UNABLE, "its JDK\nis odd");
      work(seeder, State.SEEDED);
    }
    assertNotSeeded("main", "cannot seed: its JDK is odd");

    ran(BUILD, BEGUN, State.SEEDED);
    assertSeeded("--name=main");
  }

  @Test
  void await_runThatFailedOrSavedNothing_neverPasses() throws Exception {
    cluster.startAll();
    try (CacheClient idle = startSeeder(BUILD, BEGUN)) {
      idle.reportRun(State.SEEDED, "a test");
      assertThat(idle.save(PATIENCE_MS)).isEmpty();
    }
    assertNotSeeded("main", "has saved no code");

    ran(BUILD, BEGUN, State.FAILED, State.SEEDED);
    assertNotSeeded("main", "has failed");
    ran(BUILD, BEGUN, State.ENDED, State.SEEDED);
    assertNotSeeded("main", "has ended without a test");
  }

  @Test
  void await_laterSeeder_takesOnlyAFinalNoteOfItsBuildThatCameAfterItsStart() throws Exception {
    cluster.startAll();
    ran(BUILD, BEGUN, State.SEEDED);
    try (CacheClient first = startSeeder(BUILD, BEGUN);
        CacheClient second = startSeeder(BUILD, BEGUN);
        CacheClient third = startSeeder(BUILD, BEGUN)) {
      assertNotSeeded("main", "waits for a test");
      work(first, State.SEEDED);
      work(third, State.FAILED);
      assertSeeded("--name=main");

      ran(OTHER_BUILD, BEGUN, State.SAVING);
      work(second, State.SEEDED);
      assertNotSeeded("main", "has not saved all its code");
    }
    assertThat(run("retire", "main").err()).contains("several builds");
  }

  @Test
  void await_severalCohorts_needsAFinalNoteOfEach() throws Exception {
    cluster.startAll();
    Run travel = new Run("main", "travel", BEGUN.turn(), "1", "", State.WAITING, "a test");
    try (CacheClient other = startSeeder(BUILD, BEGUN)) {
      ran(BUILD, travel, State.FAILED);
      work(other, State.SEEDED);
    }
    assertNotSeeded("main", "for the cohort 'travel' has failed");

    ran(BUILD, travel, State.SEEDED);
    assertSeeded("--name=main");
  }

  @Test
  void await_noRunId_saysWhatToGive() throws Exception {
    cluster.startAll();
    ran(BUILD, BEGUN, State.SEEDED);

    assertThat(run("await", "--name=main").err()).contains("the same new --run");
    assertThat(run("await", "--name=main", "--run=1", "--latest").err()).contains("are gone");
    assertSeeded("--name=main");
  }

  @Test
  void await_runId_ignoresEveryOtherRun() throws Exception {
    cluster.startAll();
    ran(BUILD, new Run("main", "", 1, "7", "", State.WAITING, "a test"), State.SEEDED);
    assertThat(run("await", "--name=main", "--run=8", "--timeout=0s").err())
        .contains("no seeder named 'main' with --run 8");

    ran(BUILD, BEGUN, State.FAILED);
    assertSeeded("--name=main", "--run=7");
    assertThat(run("await", "--name=main", "--run=8", "--timeout=0s").err())
        .contains("no seeder named 'main' with --run 8");
  }

  @Test
  void await_programsThatInheritedTheOptions_neverCount() throws Exception {
    cluster.startAll();
    Run probe = new Run("main", "", BEGUN.turn(), "1", "Probe/0", State.WAITING, "a test");
    ran(OTHER_BUILD, probe, State.SEEDED);
    assertNotSeeded("main", "may be a probe or build step");
    try (CacheClient service = startSeeder(BUILD, BEGUN)) {
      try (CacheClient sidecar = startSeeder(OTHER_BUILD, probe)) {
        work(sidecar, State.SEEDED);
        assertNotSeeded("main", "add --program");
        work(sidecar, State.LEFT);
      }
      assertNotSeeded("main", "waits for a test");
      work(service, State.SEEDED);
    }
    ran(OTHER_BUILD, probe, State.LEFT);

    assertSeeded("--name=main");
  }

  @Test
  void await_laterSeederWithASlowClock_waitsForItsBuild() throws Exception {
    cluster.startAll();
    long nowMs = System.currentTimeMillis();
    ran(BUILD, BEGUN.inTurn(nowMs + 600_000), State.SEEDED);
    ran(OTHER_BUILD, BEGUN.inTurn(nowMs));

    assertNotSeeded("main", "waits for a test");
  }

  @Test
  void await_olderSeederThatReachesTheCacheLate_takesTheNewerBuild() throws Exception {
    cluster.startAll();
    long nowMs = System.currentTimeMillis();
    ran(OTHER_BUILD, BEGUN.inTurn(nowMs - 30_000));
    ran(BUILD, BEGUN.inTurn(nowMs - 60_000), State.SEEDED);

    assertNotSeeded("main", "waits for a test");
  }

  @Test
  void retire_oneOfABuildsNames_asksForTheFingerprint() throws Exception {
    cluster.startAll();
    seed(BUILD, "v1");
    seed(BUILD, "v2");

    for (String name : List.of("v1", "v2")) {
      assertThat(run("retire", name).err())
          .contains("one of several", "v1", "v2", BUILD.toString());
    }
    assertThat(run("retire", BUILD.toString()).out()).contains("epoch is now 1");
  }

  @Test
  void namesAndPins_restartOfAllAndLossOfAMinority_survive() throws Exception {
    cluster.startAll();
    cluster.stop(2);
    String name = "pay \"1.4\" \\ é";
    seed(BUILD, name);
    assertThat(run("pin", name).status()).isZero();
    cluster.stop(0, 1);
    cluster.startAll();
    cluster.wipe(0);

    assertThat(run("await", "--run=1", "--name", name, "--timeout=30s").status()).isZero();
    assertThat(run("status").out()).containsPattern(BUILD + " +0 +1 .* yes +pay");
    cluster.startAll();
    assertThat(run("retire", BUILD.toString()).err()).contains("is pinned");
    assertThat(run("retire", "--unused-for=0s").out()).contains("is pinned", "no build");
    assertThat(metrics(1)).contains("name=\"pay \\\"1.4\\\" \\\\ é\"} 1.0");

    assertThat(run("unpin", name).status()).isZero();
    assertThat(run("retire", name).out()).contains("epoch is now 1");
    assertThat(metrics(1)).doesNotContain("pay");
  }

  @Test
  void retire_keepLastAfterASeederFailed_leavesAwaitFailing() throws Exception {
    cluster.startAll();
    seed(BUILD, "main");
    try (CacheAdmin admin = cluster.admin()) {
      admin.save(
          OTHER_BUILD, new Run("main", "", 1, "1", "", Run.State.UNABLE, "it is odd").note());
    }

    assertThat(run("retire", "--keep-last=1").out()).contains("no build");
    assertNotSeeded("main", "it is odd");
    assertThat(run("retire", "--keep-last=0").out()).contains(BUILD + " ", OTHER_BUILD + ";");
  }

  @Test
  void retire_keepLast_sparesTheLatestAndThePinned() throws Exception {
    cluster.startAll();
    for (int i = 1; i <= 4; i++) {
      seed(Hash.of(new byte[] {(byte) i}), "v" + i);
      for (int member = 0; member < 3; member++) {
        metrics(member); // A node dates a build that it has only pulled when it first looks.
      }
    }
    run("pin", "v1");

    assertThat(run("retire", "--one-service", "--keep-last=2", "--unused-for=1h").out())
        .contains("no build");
    assertThat(run("retire", "--one-service", "--keep-last=2", "--dry-run").out())
        .containsOnlyOnce("would retire")
        .contains("(v2)");
    assertThat(run("status").out()).contains("v1", "v2", "v3", "v4");
    assertThat(run("retire", "--one-service", "--keep-last=2").out()).containsOnlyOnce("retired");
    assertThat(run("status").out()).contains("v1", "v3", "v4").doesNotContain("v2");
    assertThat(run("retire", "v2").err()).contains("no build is named 'v2'");
  }

  @Test
  void retire_keepLastAfterNodesWereReplaced_stillSparesTheLatest() throws Exception {
    cluster.startAll();
    for (int i = 1; i <= 4; i++) {
      seed(Hash.of(new byte[] {(byte) i}), "v" + i);
      Thread.sleep(1_000); // Names bear their second.
    }
    for (int member = 0; member < 3; member++) {
      cluster.wipe(member);
      cluster.start(member);
      cluster.awaitReady(member);

      assertThat(run("retire", "--one-service", "--keep-last=1").out()).startsWith("no build");
      assertThat(
              run("retire", "--one-service", "--keep-last=1", "--ignore-lost-uses", "--dry-run")
                  .out())
          .containsSubsequence("(v3)", "(v2)", "(v1)")
          .doesNotContain("(v4)");
    }
  }

  @Test
  void retire_pinKnownOnlyToAnOldDiskAndAnAbsentNode_dropsNothing() throws Exception {
    cluster.startAll();
    seed(BUILD, "v1");
    cluster.stop(2);
    cluster.snapshot(0, folder.resolve("backup"));
    assertThat(run("pin", "v1").status()).isZero();
    cluster.stop(0, 1);
    cluster.restoreInPlace(0, folder.resolve("backup"));
    cluster.start(0, 2);
    cluster.awaitStanding(0, Standing.UNCONFIRMED);
    cluster.awaitStanding(2, Standing.UNCONFIRMED);

    assertThat(run("unpin", "v1").err()).contains("may not know of a pin");
    assertThat(run("retire", BUILD.toString()).err()).contains("every member");
    cluster.start(1);
    cluster.awaitReady(0, 1, 2);
    assertThat(run("status").out()).containsPattern(BUILD + " +0 +1 .* yes +v1");
  }

  @Test
  void fullCache_takesNamesAndPinsAndShowsInAwait() throws Exception {
    cluster.quotas = new Quotas(0, 0);
    cluster.startAll();
    try (CacheClient canary = start(cluster.addresses(), BUILD, "v1")) {
      canary.publish("r", 1, new byte[1], List.of());
      LocalCluster.await("the name", () -> run("pin", "v1").status() == 0);

      assertNotSeeded("v1", "but full");
      assertThat(canary.save(0)).contains("1 of 1 publishes are not saved");
    }
  }

  @Test
  void minorityOfAddresses_ofAnInstanceOrOfTheTool_showsInStatusAndMetrics() throws Exception {
    cluster.startAll();
    String thrice = String.join(",", Collections.nCopies(3, cluster.names.get(0)));
    var config = new CacheClient.Config(Address.parseList(thrice), cluster.key, BUILD, "");
    try (CacheClient lone = CacheClient.startWithoutReceiving(config.through(Approach.FIXED))) {
      lone.publish("r", 1, new byte[1], List.of());
      LocalCluster.await("a warning", () -> run("status").out().contains("names a minority"));
      assertThat(metrics(0)).containsPattern("(?m)^fleetwarm_node_minority_seen\\w+ [1-9]");
    }
    try (CacheAdmin admin =
        new CacheAdmin(config.addresses(), cluster.key, Duration.ofMillis(PATIENCE_MS))) {
      assertThat(new Survey(admin.status()).warnings())
          .anyMatch(line -> line.contains("names only 1 of the 3 nodes"));
    }
    assertThat(CommandsTest.run("status", "--cache=" + thrice, keyOption()).out())
        .contains(cluster.names);
  }

  @Test
  void revoke_byName_coversLaterBuildsOfThatReleaseAlone() throws Exception {
    cluster.startAll();
    assertThat(isRevokedOnceSaved(1, "bad", "main")).isFalse();
    cluster.stop(0);
    assertThat(run("revoke", "--expect=0", "main").status()).isZero();
    cluster.start(0);
    LocalCluster.await("the retire", () -> run("retire", "main").status() == 0);

    assertThat(isRevokedOnceSaved(2, "bad", "main")).isTrue();
    assertThat(isRevokedOnceSaved(3, "mended", "main")).isFalse();
    assertThat(isRevokedOnceSaved(4, "bad", "next")).isFalse();
    assertThat(builds()).noneMatch(build -> StandIns.include(build.fingerprint()));
  }

  @Test
  void revoke_byName_takesRetiredBuildsOfThatReleaseAlone() throws Exception {
    cluster.startAll();
    isRevokedOnceSaved(1, "bad", "main");
    isRevokedOnceSaved(2, "bad", "next");
    isRevokedOnceSaved(3, "good", "main");
    for (Hash build : List.of(kind(1), kind(2), kind(3))) {
      LocalCluster.await("the retire", () -> run("retire", build.toString()).status() == 0);
    }
    cluster.stop(0, 1, 2);
    cluster.startAll();
    isRevokedOnceSaved(4, "bad", "main");

    try (CacheClient ofAnotherName = start(cluster.addresses(), kind(2), "")) {
      ofAnotherName.reportCold("a test");
      LocalCluster.await("the instance", () -> run("status").out().contains("0 of 1"));
      assertThat(run("revoke", "--expect=0", "main").status()).isZero();
    }
    assertThat(builds())
        .filteredOn(build -> build.notes().revoked())
        .extracting(NodeStatus.Build::fingerprint)
        .containsExactlyInAnyOrder(kind(1), kind(4));
  }

  @Test
  void revoke_besideARunningRetiredBuildThatHasOnlyTheName_failsAndNamesIt() throws Exception {
    cluster.startAll();
    isRevokedOnceSaved(1, "earlier", "v42");
    LocalCluster.await("the retire", () -> run("retire", kind(1).toString()).status() == 0);
    name(1, "v42");
    isRevokedOnceSaved(2, "bad", "v42");

    try (CacheClient instance = start(cluster.addresses(), kind(1), "")) {
      instance.reportCold("a test");
      LocalCluster.await("the instance", () -> run("status").out().contains("0 of 1"));
      assertThat(run("revoke", "--expect=0", "v42").err())
          .contains("still run the retired build " + kind(1));
    }
  }

  @Test
  void revoke_releaseWithNoCodeYet_takesNoOtherCode() throws Exception {
    cluster.startAll();
    ran(BUILD, BEGUN);
    Result result = run("revoke", "--expect=0", "main");
    assertThat(result.out()).contains("revoked " + BUILD);
    assertThat(result.err()).contains("covers no later builds");
    assertThat(result.status()).isEqualTo(1);

    assertThat(isRevokedOnceSaved(2, "mended", "main")).isFalse();
  }

  @Test
  void revoke_versionWithNoCodeYet_coversEveryLaterBuildOfThatName() throws Exception {
    cluster.startAll();
    name(1, "pay-1.4");
    assertThat(run("revoke", "--expect=0", "pay-1.4").status()).isZero();

    assertThat(isRevokedOnceSaved(2, "any", "pay-1.4")).isTrue();
    assertThat(isRevokedOnceSaved(3, "any", "pay-1.5")).isFalse();
  }

  @Test
  void revoke_releaseWithNoName_coversItsLaterBuildsButNoNamedOnes() throws Exception {
    cluster.startAll();
    saveTraits(1, Map.of(Traits.CODE, "bad"));
    assertThat(run("revoke", "--expect=0", kind(1).toString()).status()).isZero();

    assertThat(saveTraits(2, Map.of(Traits.CODE, "bad"))).isTrue();
    assertThat(saveTraits(3, Map.of(Traits.CODE, "mended"))).isFalse();
    assertThat(isRevokedOnceSaved(4, "bad", "next")).isFalse();
  }

  @Test
  void revoke_branchWithSeveralCodes_isRefused() throws Exception {
    cluster.startAll();
    isRevokedOnceSaved(1, "pay", "main");
    isRevokedOnceSaved(2, "shop", "main");

    assertThat(run("revoke", "--expect=0", "main").err()).contains("fits several builds");
    assertThat(builds()).noneMatch(build -> build.notes().revoked());
  }

  @Test
  void revoke_byName_coversALaterBuildWhoseFirstEntryIsLarge() throws Exception {
    cluster.startAll();
    assertThat(isRevokedOnceSaved(1, "bad", "main")).isFalse();
    assertThat(run("revoke", "--expect=0", "main").status()).isZero();

    try (CacheClient later = CacheClient.startWithoutReceiving(ofRelease(2, "bad"));
        CacheAdmin admin = cluster.admin()) {
      assertThat(later.publish("r", 1, new byte[3 << 19], List.of()).await(PATIENCE_MS))
          .isIn(Publication.State.SAVED, Publication.State.REFUSED);
      assertThatThrownBy(() -> admin.fetch(kind(2), "r", "")).hasMessageContaining("revoked");
    }
  }

  @Test
  void retire_byAToolThatKnowsNoReleases_isToldOfATwinsPin() throws Exception {
    cluster.startAll();
    saveRelease(1, "good");
    assertThat(run("pin", "main").status()).isZero();
    saveRelease(2, "good");

    try (CacheAdmin admin = cluster.admin()) {
      assertThatThrownBy(() -> admin.retire(kind(2))).hasMessage("is pinned");
      assertThat(run("unpin", kind(1).toString()).status()).isZero();
      assertThat(admin.retire(kind(2))).isEqualTo(1);
    }
  }

  @Test
  void expire_rollbackAmongBuildsWithNoTraits_sparesTheNewest() throws Exception {
    cluster.startAll();
    try (CacheAdmin admin = cluster.admin()) {
      for (int version : List.of(1, 2, 3, 1)) {
        try (CacheClient client =
            CacheClient.startWithoutReceiving(
                new CacheClient.Config(cluster.addresses(), cluster.key, kind(version), ""))) {
          client.publish("r", 1, new byte[1], List.of());
          assertThat(client.save(PATIENCE_MS)).isEmpty();
        }
        long atS = builds().stream().mapToLong(each -> each.notes().lastNamedAtS()).max().orElse(0);
        admin.save(kind(version), new Note(Note.Kind.NAME, "pay-" + version, atS + 1));
        // A node that got the name after a later one would stamp it as the last.
        awaitAtEveryNode(kind(version), build -> build.notes().lastNamedAtS() == atS + 1);
      }
    }
    Path policy = Files.writeString(folder.resolve("policy"), "* unused-for 0s");

    assertThat(run("expire", "--policy=" + policy, "--dry-run").out())
        .containsOnlyOnce("would retire")
        .contains("(pay-2)");
  }

  @Test
  void revoke_besideBuildsThatMayBeAnybodys_leavesThemToTheirFirstCode() throws Exception {
    cluster.startAll();
    assertThat(isRevokedOnceSaved(1, "bad", "v42")).isFalse();
    name(2, "v42");
    name(3, "v42");
    assertThat(run("revoke", "--expect=0", "v42").out()).contains("kept " + kind(2));

    assertThat(isRevokedOnceSaved(2, "another service", "v42")).isFalse();
    assertThat(isRevokedOnceSaved(3, "bad", "v42")).isTrue();
  }

  @Test
  void revoke_nameOfSeveralCodes_takesThemOnlyIfItTellsTheService() throws Exception {
    cluster.startAll();
    isRevokedOnceSaved(1, "pay", "v42");
    isRevokedOnceSaved(2, "shop", "v42");
    assertThat(run("revoke", "--expect=0", "v42").err()).contains("fits several builds");
    assertThat(builds()).noneMatch(build -> build.notes().revoked());

    isRevokedOnceSaved(3, "bad", "pay-42");
    name(4, "pay-42");
    assertThat(run("revoke", "--expect=0", "pay-42").out())
        .contains("revoked " + kind(3), "revoked " + kind(4));
  }

  @Test
  void unpinAndReseed_besideABuildThatMayBeAnybodys_leaveIt() throws Exception {
    cluster.startAll();
    name(2, "main");
    assertThat(run("pin", "main").status()).isZero();
    saveRelease(1, "good");

    assertThat(run("reseed", "main").out()).contains(kind(1) + " ").doesNotContain(kind(2) + " ");
    assertThat(run("unpin", "main").err()).contains("the pin of " + kind(2));
    assertThat(builds()).allMatch(build -> build.notes().pinned());
    assertThat(run("unpin", kind(2).toString()).status()).isZero();
    assertThat(builds()).noneMatch(build -> build.notes().pinned());
  }

  private void name(int kind, String name) throws Exception {
    try (CacheAdmin admin = cluster.admin()) {
      admin.save(kind(kind), new Note(Note.Kind.NAME, name, 1));
    }
  }

  @Test
  void revoke_byName_coversALaterBuildFromItsFirstEntryOn() throws Exception {
    cluster.startAll();
    assertThat(isRevokedOnceSaved(1, "bad", "main")).isFalse();
    assertThat(run("revoke", "--expect=0", "main").status()).isZero();

    // The first node to get the publish revokes the build, and the others may copy that before
    // they get it. A follower would give up on one node's word, so this client does not follow.
    try (CacheClient later = CacheClient.startWithoutReceiving(ofRelease(2, "bad"));
        CacheAdmin admin = cluster.admin()) {
      assertThat(later.publish("r", 1, new byte[1], List.of()).await(PATIENCE_MS))
          .isIn(Publication.State.SAVED, Publication.State.REFUSED);
      assertThatThrownBy(() -> admin.fetch(kind(2), "r", "")).hasMessageContaining("revoked");
    }
  }

  @Test
  void pin_byName_holdsLaterBuildsOfThatReleaseAlone() throws Exception {
    cluster.startAll();
    saveRelease(1, "good");
    assertThat(run("pin", "main").status()).isZero();
    saveRelease(2, "good");
    saveRelease(3, "other");

    assertThat(run("retire", kind(2).toString()).err()).contains("is pinned");
    assertThat(run("retire", "--unused-for=0s").out())
        .containsOnlyOnce("retired")
        .contains("retired " + kind(3));
    assertThat(run("unpin", kind(2).toString()).status()).isZero();
    assertThat(builds()).noneMatch(build -> build.notes().pinned());
  }

  @Test
  void status_ofAName_showsItsBuildsAsOneRelease() throws Exception {
    cluster.startAll();
    seed(kind(9), "shop");
    saveRelease(1, "good");
    saveRelease(2, "good");
    try (CacheClient small = startOfRelease(1, "good");
        CacheClient large = startOfRelease(2, "good")) {
      small.reportWarm();
      large.reportCold("a test");
      LocalCluster.await(
          "both", () -> run("status", "main").out().contains("main, in all its 2 builds: 1 of 2"));
    }
    assertThat(run("status", "main").out())
        .contains(kind(1) + " ", kind(2) + " ")
        .doesNotContain("shop");
    assertThat(run("status", "nobody").err()).contains("no build is named");
  }

  @Test
  void await_autoSeed_followsTheChosenSeederAndAReseed() throws Exception {
    cluster.startAll();
    assertThat(awaitAutomatic().err()).contains("no build named 'main' has code");
    var config = new CacheClient.Config(cluster.addresses(), cluster.key, kind(1), "");
    Candidacy.Listener deaf =
        new Candidacy.Listener() {
          @Override
          public void heard(Stance stance) {}

          @Override
          public void warn(String message) {}
        };
    try (Candidacy seeder = Candidacy.start(() -> config, 0, deaf)) {
      LocalCluster.await("a place", () -> seeder.stance() == Stance.SEEDING);
      saveRelease(1, "good");
      LocalCluster.await("the round", () -> awaitAutomatic().err().contains("is being seeded"));
      assertThat(run("status").out()).containsPattern(kind(1) + " .* partly ");
      LocalCluster.await(
          "a gauge", () -> metrics(0).contains("name=\"main\",stage=\"seeding\"} 1.0"));

      seeder.report(Stance.DONE, 0);
      LocalCluster.await("its end", () -> awaitAutomatic().status() == 0);
    }
    assertThat(run("status").out()).containsPattern(kind(1) + " .* 100% ");
    LocalCluster.await("the gauges", () -> !metrics(0).contains("stage=\"seeding"));
    assertThat(metrics(0)).contains("name=\"main\"} 1.0");
    assertThat(run("reseed", "main").status()).isZero();
    assertThat(awaitAutomatic().err()).contains("is being seeded again");
  }

  @Test
  void await_autoSeedOfABuildThatWasSeededAhead_passesUntilAReseed() throws Exception {
    cluster.startAll();
    ran(BUILD, BEGUN, State.SAVING);
    assertThat(awaitAutomatic().status()).isEqualTo(1);

    ran(BUILD, BEGUN, State.SEEDED);
    assertThat(awaitAutomatic().out()).contains("is seeded");

    Run travel = new Run("main", "travel", BEGUN.turn(), "1", "", State.WAITING, "a test");
    ran(BUILD, travel, State.FAILED);
    assertThat(awaitAutomatic().status()).isEqualTo(1);

    ran(BUILD, travel, State.SEEDED);
    assertThat(run("reseed", "main").status()).isZero();
    assertThat(awaitAutomatic().err()).contains("is being seeded again");
  }

  @Test
  void await_autoSeedBesideARunningBuildWithNoNameYet_waitsForThatToo() throws Exception {
    cluster.startAll();
    ran(BUILD, BEGUN, State.SEEDED);
    Traits traits = Traits.of(Map.of(Traits.CODE, "good", Traits.NAME, "main"));
    try (CacheClient stranger = start(cluster.addresses(), OTHER_BUILD, "shop")) {
      stranger.reportCold("a test");
      LocalCluster.await("the stranger", () -> run("status").out().contains("named 'shop'"));
      assertThat(awaitAutomatic().status()).isZero();
    }
    try (CacheClient late = startOfRelease(7, "good")) {
      late.reportCold("a test");
      LocalCluster.await("the instance", () -> awaitAutomatic().err().contains("no code yet"));
    }

    var config = new CacheClient.Config(cluster.addresses(), cluster.key, kind(7), "", "", traits);
    try (CacheClient publisher = CacheClient.startWithoutReceiving(config)) {
      publisher.publish("r", 1, new byte[1], List.of());
      assertThat(publisher.save(PATIENCE_MS)).isEmpty();
    }
    // An instance that booted before that would go on saying that its build has no entries.
    awaitAtEveryNode(kind(7), build -> build.entries() == 1);
    try (CacheClient beforeItsName = CacheClient.start(config, entries -> {})) {
      LocalCluster.await("its pack", () -> beforeItsName.counters().received() == 1);
      LocalCluster.await("its code", () -> awaitAutomatic().err().contains("has had no seeder"));
    }
  }

  private Result awaitAutomatic() {
    return run("await", "--auto-seed", "--name=main", "--timeout=0s");
  }

  private CacheClient startOfRelease(int kind, String code) {
    return CacheClient.start(ofRelease(kind, code), entries -> {});
  }

  private CacheClient.Config ofRelease(int kind, String code) {
    Traits traits = Traits.of(Map.of(Traits.CODE, code, Traits.NAME, "main"));
    return new CacheClient.Config(cluster.addresses(), cluster.key, kind(kind), "", "main", traits);
  }

  private void saveRelease(int kind, String code) throws Exception {
    try (CacheClient client = startOfRelease(kind, code)) {
      client.publish("r", 1, new byte[1], List.of());
      assertThat(client.save(PATIENCE_MS)).isEmpty();
    }
  }

  @Test
  void revoke_byFingerprint_leavesLaterBuildsOfThatRelease() throws Exception {
    cluster.startAll();
    assertThat(isRevokedOnceSaved(1, "bad", "main")).isFalse();
    assertThat(run("revoke", "--expect=0", kind(1).toString()).status()).isZero();
    assertThat(isRevokedOnceSaved(2, "bad", "main")).isFalse();
  }

  @Test
  void status_besideANodeThatTellsOnlyTheCode_keepsTheReleasesName() throws Exception {
    cluster.startAll();
    assertThat(isRevokedOnceSaved(1, "bad", "main")).isFalse();
    BuildNotes ofOldNode = new BuildNotes(List.of(new Note(Note.Kind.CODE, "bad", 0)));
    assertThat(builds().get(0).notes().and(ofOldNode).code()).matches(Traits::isNamed);
  }

  private static Hash kind(int number) {
    return Hash.of(new byte[] {(byte) number});
  }

  private boolean isRevokedOnceSaved(int kind, String code, String name) throws Exception {
    name(kind, name);
    return saveTraits(kind, Map.of(Traits.CODE, code, Traits.NAME, name));
  }

  /** Returns whether the build is revoked then. */
  private boolean saveTraits(int kind, Map<String, String> traits) throws Exception {
    try (CacheAdmin admin = cluster.admin()) {
      admin.save(kind(kind), new Note(Note.Kind.TRAITS, Traits.of(traits).text(), 1));
    }
    return builds().stream()
        .anyMatch(build -> build.fingerprint().equals(kind(kind)) && build.notes().revoked());
  }

  private void awaitAtEveryNode(Hash fingerprint, Predicate<NodeStatus.Build> holds)
      throws Exception {
    for (int member = 0; member < 3; member++) {
      try (CacheAdmin admin = cluster.admin(member)) {
        LocalCluster.await(
            "node " + member,
            () ->
                new Survey(admin.status())
                    .builds().stream()
                        .anyMatch(
                            build -> build.fingerprint().equals(fingerprint) && holds.test(build)));
      }
    }
  }

  private List<NodeStatus.Build> builds() throws Exception {
    try (CacheAdmin admin = cluster.admin()) {
      return new Survey(admin.status()).builds();
    }
  }

  private CacheClient start(List<Address> addresses, Hash build, String name) {
    Traits traits = Traits.parse(Traits.MAIN_CLASS + "\tShop");
    var config =
        new CacheClient.Config(
            addresses,
            cluster.key,
            build,
            "",
            name,
            traits,
            new Run(name, "", 0, "1", "", State.WAITING, ""));
    return CacheClient.start(config, entries -> {});
  }

  /** Returns once the cache has heard of it. */
  private CacheClient startSeeder(Hash build, Run run) throws Exception {
    var config =
        new CacheClient.Config(
            cluster.addresses(), cluster.key, build, "", "main", Traits.NONE, run);
    CacheClient seeder = CacheClient.start(config, entries -> {});
    assertThat(seeder.save(PATIENCE_MS)).isEmpty();
    return seeder;
  }

  private void ran(Hash build, Run run, State... states) throws Exception {
    try (CacheClient seeder = startSeeder(build, run)) {
      for (State state : states) {
        work(seeder, state);
      }
    }
  }

  private void seed(Hash build, String name) throws Exception {
    try (CacheClient canary = start(cluster.addresses(), build, name)) {
      work(canary, State.SEEDED);
    }
  }

  private static void work(CacheClient seeder, State state) throws Exception {
    seeder.publish("r", 1, new byte[1], List.of());
    seeder.reportRun(state, "a test");
    assertThat(seeder.save(PATIENCE_MS)).isEmpty();
  }

  private void assertSeeded(String... options) {
    List<String> words = new ArrayList<>(List.of("await", "--timeout=0s"));
    words.addAll(List.of(options));
    if (options.length == 1) {
      words.add("--run=1");
    }
    Result result = run(words.toArray(String[]::new));
    assertThat(result.out()).as(result.err()).contains("%.16s) is seeded".formatted(BUILD));
    assertThat(result.status()).isZero();
  }

  private void assertNotSeeded(String name, String reason) {
    Result result = run("await", "--name", name, "--run=1", "--timeout=0s");
    assertThat(result.status()).isEqualTo(1);
    assertThat(result.err()).contains(reason).hasLineCount(1);
  }

  private String metrics(int member) throws Exception {
    URI uri = URI.create("http://" + cluster.address(member) + "/metrics");
    try (InputStream in = uri.toURL().openStream()) {
      return new String(in.readAllBytes(), UTF_8);
    }
  }

  private String keyOption() {
    return "--key-file=" + folder.resolve("key");
  }

  private Result run(String... words) {
    List<String> line = new ArrayList<>(List.of(words));
    line.addAll(List.of("--cache=" + String.join(",", cluster.names), keyOption()));
    return CommandsTest.run(line.toArray(String[]::new));
  }
}
