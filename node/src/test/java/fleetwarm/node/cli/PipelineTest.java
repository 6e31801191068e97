package fleetwarm.node.cli;

import static fleetwarm.node.TestInstance.BUILD;
import static fleetwarm.node.TestInstance.OTHER_BUILD;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.client.Address;
import fleetwarm.client.CacheAdmin;
import fleetwarm.client.CacheClient;
import fleetwarm.node.LocalCluster;
import fleetwarm.node.TestInstance;
import fleetwarm.node.cli.CommandsTest.Result;
import fleetwarm.node.replica.Quotas;
import fleetwarm.node.replica.Standing;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Traits;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Names, the seeded share and pins, through the commands that a deploy would run. */
class PipelineTest {
  private static final int PATIENCE_MS = 30_000;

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
  void await_eachStageOfACanary_saysWhatIsMissing() throws Exception {
    assertNotSeeded("v1", "no node is ready");
    cluster.startAll();
    assertNotSeeded("v1", "no build is named 'v1'");
    try (CacheClient canary = start(cluster.addresses(), BUILD, "v1")) {
      work(canary, 0.62);
      assertNotSeeded("v1", "1 entries are saved, and its seeded share is 60%");
      assertThat(run("await", "--name=v1", "--percent=60").status()).isZero();

      canary.reportSeeded(0.97);
      assertThat(run("await", "--name=v1", "--timeout=30s").out()).contains("is seeded", "97%");
    }
    assertThat(run("status").out()).containsPattern(BUILD + " +0 +1 .* 97% +- +v1");
    try (TestInstance consumer = new TestInstance(cluster).awaitBoot()) {
      assertThat(consumer.routines()).containsExactly("r");
    }
  }

  @Test
  void await_buildRetiredUnderItsCanary_isNotSeededByCodeThatIsGone() throws Exception {
    cluster.startAll();
    try (CacheClient canary = start(cluster.addresses(), BUILD, "v1")) {
      work(canary, 0.5);
      assertThat(run("retire", "v1").out()).contains(BUILD + " (v1)");

      canary.reportSeeded(0.99);
      work(canary, 1);
      assertNotSeeded("v1", "its seeded share is 0%");
    }
  }

  @Test
  void await_buildSeededUnderAnotherName_waitsForASeederOfThisOne() throws Exception {
    cluster.startAll();
    seed(BUILD, "shop", 1);
    seed(BUILD, "blog", 0);
    assertNotSeeded("blog", "its seeded share is 0%");

    seed(BUILD, "blog", 0.96);

    assertThat(run("await", "--name=blog", "--timeout=30s").out()).contains("is seeded", "96%");
    assertThat(run("await", "--name=shop", "--timeout=30s").out()).contains("is seeded", "100%");
  }

  @Test
  void await_seederCannotSeed_saysWhyAtOnceUnlessThatIsLongAgo() throws Exception {
    cluster.startAll();
    long nowS = System.currentTimeMillis() / 1_000;
    try (CacheAdmin admin = cluster.admin()) {
      admin.save(OTHER_BUILD, Note.cannotSeed("new", "its JDK\nis odd", nowS));
      admin.save(OTHER_BUILD, Note.cannotSeed("old", "it was odd", nowS - 3_600));
    }

    assertThat(run("await", "--name=new", "--timeout=1h").err())
        .contains("cannot seed: its JDK is odd");
    assertThat(run("await", "--name=old", "--timeout=1s").err())
        .contains("no build is named 'old'", "cannot seed: it was odd");
    seed(BUILD, "old", 0.5);
    assertThat(run("await", "--name=old", "--timeout=0s").err()).doesNotContain("cannot seed");
  }

  @Test
  void await_nameGivenToALaterBuild_waitsForThatOne() throws Exception {
    cluster.startAll();
    seed(BUILD, "main", 1);
    Thread.sleep(1_000); // Names bear their second.
    seed(OTHER_BUILD, "main", 0.5);

    assertNotSeeded("main", OTHER_BUILD.toString().substring(0, 16));
    assertThat(run("retire", "main").err()).contains("several builds");
  }

  @Test
  void await_laterSeederOfTheBuild_countsOnlySharesOfThoseThatHaveRunSince() throws Exception {
    cluster.startAll();
    try (CacheClient step = startSeeder(BUILD, 1)) {
      work(step, 1);
    }
    try (CacheClient first = startSeeder(BUILD, 1)) {
      work(first, 0);
      assertNotSeeded("main", "its seeded share is 0%");
      work(first, 0.96);
      try (CacheClient second = startSeeder(BUILD, 1)) {
        work(second, 0);
      }

      assertThat(run("await", "--name=main", "--timeout=30s").out()).contains("is seeded", "96%");
    }
    assertThat(run("status").out()).contains(" 100% ");
  }

  @Test
  void await_runThatFailedAfterItsShare_doesNotPass() throws Exception {
    cluster.startAll();
    try (CacheClient failing = startSeeder(BUILD, 1)) {
      work(failing, 1);
      failing.withdrawSeeded();
      work(failing, 1);
    }

    assertNotSeeded("main", "its seeded share is 0%");
  }

  @Test
  void await_runThatFailsAfterASeederEndedWell_passesUntilTheNextSeeder() throws Exception {
    cluster.startAll();
    try (CacheClient failing = startSeeder(BUILD, 1)) {
      work(failing, 0.99);
      try (CacheClient good = startSeeder(BUILD, 1)) {
        good.keepSeeded();
        work(good, 0.96);
      }
      failing.withdrawSeeded();
      work(failing, 0.99);
    }
    assertThat(run("await", "--name=main", "--timeout=0s").out()).contains("is seeded");

    try (CacheClient next = startSeeder(BUILD, 1)) {
      work(next, 0.99);
      next.withdrawSeeded();
      next.keepSeeded();
      work(next, 0.99);
    }
    assertNotSeeded("main", "its seeded share is 0%");
  }

  @Test
  void await_laterSeederWithASlowClock_waitsForItsBuild() throws Exception {
    cluster.startAll();
    long nowS = System.currentTimeMillis() / 1_000;
    try (CacheClient old = startSeeder(BUILD, nowS + 600)) {
      work(old, 1);
    }
    try (CacheClient next = startSeeder(OTHER_BUILD, nowS)) {
      work(next, 0);
    }

    assertNotSeeded("main", OTHER_BUILD.toString().substring(0, 16));
  }

  @Test
  void await_olderSeederThatReachesTheCacheLate_takesTheNewerBuild() throws Exception {
    cluster.startAll();
    long nowS = System.currentTimeMillis() / 1_000;
    try (CacheClient next = startSeeder(OTHER_BUILD, nowS - 30)) {
      work(next, 0);
    }
    try (CacheClient old = startSeeder(BUILD, nowS - 60)) {
      work(old, 1);
    }

    assertNotSeeded("main", OTHER_BUILD.toString().substring(0, 16));
  }

  @Test
  void retire_oneOfABuildsNames_asksForTheFingerprint() throws Exception {
    cluster.startAll();
    seed(BUILD, "v1", 1);
    seed(BUILD, "v2", 1);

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
    seed(BUILD, name, 1);
    assertThat(run("pin", name).status()).isZero();
    cluster.stop(0, 1);
    cluster.startAll();
    cluster.wipe(0);

    assertThat(run("await", "--name", name, "--timeout=30s").status()).isZero();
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
  void retire_keepLast_sparesTheLatestAndThePinned() throws Exception {
    cluster.startAll();
    for (int i = 1; i <= 4; i++) {
      seed(Hash.of(new byte[] {(byte) i}), "v" + i, 1);
      for (int member = 0; member < 3; member++) {
        metrics(member); // A node dates a build that it has only pulled when it first looks.
      }
    }
    run("pin", "v1");

    assertThat(run("retire", "--keep-last=2", "--unused-for=1h").out()).contains("no build");
    assertThat(run("retire", "--keep-last=2", "--dry-run").out())
        .containsOnlyOnce("would retire")
        .contains("(v2)");
    assertThat(run("status").out()).contains("v1", "v2", "v3", "v4");
    assertThat(run("retire", "--keep-last=2").out()).containsOnlyOnce("retired");
    assertThat(run("status").out()).contains("v1", "v3", "v4").doesNotContain("v2");
    assertThat(run("retire", "v2").err()).contains("no build is named 'v2'");
  }

  @Test
  void retire_keepLastAfterNodesWereReplaced_stillSparesTheLatest() throws Exception {
    cluster.startAll();
    for (int i = 1; i <= 4; i++) {
      seed(Hash.of(new byte[] {(byte) i}), "v" + i, 1);
      Thread.sleep(1_000); // Names bear their second.
    }
    for (int member = 0; member < 3; member++) {
      cluster.wipe(member);
      cluster.start(member);
      cluster.awaitReady(member);

      assertThat(run("retire", "--keep-last=1", "--dry-run").out())
          .containsSubsequence("(v3)", "(v2)", "(v1)")
          .doesNotContain("(v4)");
    }
  }

  @Test
  void retire_pinKnownOnlyToAnOldDiskAndAnAbsentNode_dropsNothing() throws Exception {
    cluster.startAll();
    seed(BUILD, "v1", 1);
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
    try (CacheClient lone = start(List.of(cluster.address(0)), BUILD, "")) {
      lone.publish("r", 1, new byte[1], List.of());
      LocalCluster.await("a warning", () -> run("status").out().contains("names a minority"));
      assertThat(metrics(0)).containsPattern("(?m)^fleetwarm_node_minority_seen\\w+ [1-9]");
    }
    assertThat(CommandsTest.run("status", "--cache=" + cluster.address(1), keyOption()).out())
        .contains("names only 1 of the 3 nodes");
  }

  private CacheClient start(List<Address> addresses, Hash build, String name) {
    var config = new CacheClient.Config(addresses, cluster.key, build, "", name);
    return CacheClient.start(config, entries -> {});
  }

  private CacheClient startSeeder(Hash build, long sinceS) {
    var config =
        new CacheClient.Config(
            cluster.addresses(), cluster.key, build, "", "main", Traits.NONE, sinceS);
    return CacheClient.start(config, entries -> {});
  }

  private void seed(Hash build, String name, double share) throws Exception {
    try (CacheClient canary = start(cluster.addresses(), build, name)) {
      work(canary, share);
    }
  }

  private static void work(CacheClient canary, double share) throws Exception {
    canary.publish("r", 1, new byte[1], List.of());
    canary.reportSeeded(share);
    assertThat(canary.save(PATIENCE_MS)).isEmpty();
  }

  private void assertNotSeeded(String name, String reason) {
    Result result = run("await", "--name", name, "--timeout=0s");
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
