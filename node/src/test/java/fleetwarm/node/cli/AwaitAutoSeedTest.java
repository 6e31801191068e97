package fleetwarm.node.cli;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.client.CacheClient;
import fleetwarm.client.Candidacy;
import fleetwarm.node.LocalCluster;
import fleetwarm.node.cli.CommandsTest.Result;
import fleetwarm.node.replica.Quotas;
import fleetwarm.protocol.Census;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Run;
import fleetwarm.protocol.Stance;
import fleetwarm.protocol.Traits;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code await}, {@code status} and {@code reseed} on real nodes, for one release named main. */
class AwaitAutoSeedTest {
  private static final Hash FIRST = Hash.of(new byte[] {1});
  private static final Hash SECOND = Hash.of(new byte[] {2});

  private static final Candidacy.Listener DEAF =
      new Candidacy.Listener() {
        @Override
        public void heard(Stance stance) {}

        @Override
        public void warn(String message) {}
      };

  private final List<AutoCloseable> running = new ArrayList<>();
  @TempDir Path folder;
  private LocalCluster cluster;

  @BeforeEach
  void start() throws Exception {
    cluster = new LocalCluster(folder, 3).startAll();
    cluster.key.create(folder.resolve("key"));
    seed(FIRST, "shops");
    follow(FIRST, "shops", cluster.key);
    LocalCluster.await("the first cohort", () -> await("0s").status() == 0);
  }

  @AfterEach
  void stop() throws Exception {
    for (AutoCloseable each : running) {
      each.close();
    }
    cluster.close();
  }

  @Test
  void await_readerOfAnotherCohort_failsUntilThatHasEnded() throws Exception {
    CacheClient reader = follow(FIRST, "apps", cluster.key.forReaders());
    LocalCluster.await("the reader", () -> await("0s").err().contains("in the cohort 'apps'"));
    assertThat(run("status").out()).containsPattern(FIRST + " .* partly ");

    reader.close();
    assertThat(await("5m").status()).isZero();
    assertThat(run("status").out()).containsPattern(FIRST + " .* 100% ");
  }

  @Test
  void await_cohortWhoseSeederLeft_waitsWhileANodeIsMissingAndNoLonger() throws Exception {
    Candidacy seeder = choose(SECOND, "shops");
    save(SECOND, "shops");
    LocalCluster.await("its round", () -> await("0s").err().contains("is being seeded"));
    seeder.close();
    assertThat(await("5m").status()).isZero();

    cluster.stop(2);
    assertThat(await("0s").err()).contains(SECOND.toString(), "may still run");
  }

  @Test
  void await_seededFleetWithANodeDown_passesWhateverItsTimeout() throws Exception {
    cluster.stop(2);
    Result result = await("0s");
    assertThat(result.status()).as(result.err()).isZero();
  }

  @Test
  void await_buildWithNoCodeAndNoRoomToSeed_fails() throws Exception {
    follow(SECOND, "shops", cluster.key).reportCold(Census.NO_ROOM_TO_SEED);
    LocalCluster.await("its word", () -> run("status").out().contains(Census.NO_ROOM_TO_SEED));
    assertThat(await("0s").err()).contains(SECOND + " has no code yet");
  }

  @Test
  void await_buildWithNoCodeThatCannotSeed_fails() throws Exception {
    CacheClient unable = follow(SECOND, "shops", cluster.key);
    unable.reportCold(Census.CANNOT_SEED + "a test");
    unable.reportRun(Run.State.UNABLE, "a test");
    assertThat(unable.save(30_000)).isEmpty();
    LocalCluster.await("its word", () -> run("status").out().contains(Census.CANNOT_SEED));
    assertThat(await("0s").err()).contains(SECOND + " has no code yet");
  }

  @Test
  void await_revokedBuild_failsAndStatusShowsNoFullShare() throws Exception {
    assertThat(run("revoke", "--expect=0", "main").status()).isZero();
    assertThat(await("1h").err()).contains("is revoked");
    assertThat(run("status").out()).doesNotContain("100%");
  }

  @Test
  void await_runningBuildThatWasRetired_fails() throws Exception {
    seed(SECOND, "shops");
    CacheClient instance = follow(SECOND, "shops", cluster.key.forReaders());
    LocalCluster.await("its pack", () -> instance.counters().received() > 0);
    LocalCluster.await("both", () -> await("0s").status() == 0);

    assertThat(run("retire", SECOND.toString()).status()).isZero();
    assertThat(await("0s").err()).contains(SECOND + " has no code yet");
  }

  @Test
  void reseed_ofTwoCohorts_endsWithTheSecond() throws Exception {
    seed(FIRST, "apps");
    follow(FIRST, "apps", cluster.key);
    LocalCluster.await("both", () -> run("status").out().contains("of 2 instances"));
    assertThat(run("reseed", "main").status()).isZero();

    seed(FIRST, "shops");
    LocalCluster.await("one", () -> await("0s").err().contains("again (in the cohort 'apps')"));
    assertThat(run("status", "--json").out()).contains("\"repair\": \"reseed_asked\"");

    seed(FIRST, "apps");
    LocalCluster.await("the other", () -> await("0s").status() == 0);
    LocalCluster.await("its end", () -> !run("status", "--json").out().contains("reseed_asked"));
  }

  @Test
  void reseed_ofAFullBuild_fails() throws Exception {
    cluster.stop(0, 1, 2);
    cluster.quotas = new Quotas(1, Quotas.STANDARD.diskBytes());
    cluster.startAll();
    LocalCluster.await("a refusal", () -> run("reseed", "main").err().contains("its quota"));
    assertThat(run("status", "--json").out()).doesNotContain("reseed_asked");
  }

  private void seed(Hash build, String cohort) throws Exception {
    Candidacy seeder = choose(build, cohort);
    save(build, cohort);
    seeder.report(Stance.DONE, 0);
  }

  /** A start that a node turns away before it has heard of a reseed does not ask again. */
  private Candidacy choose(Hash build, String cohort) throws Exception {
    while (true) {
      Candidacy start = Candidacy.start(() -> config(build, cohort, cluster.key), 0, DEAF);
      running.add(start);
      LocalCluster.await("a verdict", () -> start.stance() != Stance.STARTING);
      if (start.stance() == Stance.SEEDING) {
        return start;
      }
      start.close();
      assertThat(running).hasSizeLessThan(1_000);
    }
  }

  private void save(Hash build, String cohort) throws Exception {
    try (CacheClient client =
        CacheClient.startWithoutReceiving(config(build, cohort, cluster.key))) {
      client.publish("r", 1, new byte[1], List.of());
      assertThat(client.save(30_000)).isEmpty();
    }
  }

  private CacheClient follow(Hash build, String cohort, FleetKey key) {
    CacheClient client = CacheClient.start(config(build, cohort, key), entries -> {});
    running.add(client);
    return client;
  }

  private CacheClient.Config config(Hash build, String cohort, FleetKey key) {
    Traits traits = Traits.of(Map.of(Traits.CODE, "good", Traits.NAME, "main"));
    return new CacheClient.Config(cluster.addresses(), key, build, cohort, "main", traits);
  }

  private Result await(String timeout) {
    return run("await", "--auto-seed", "--name=main", "--timeout=" + timeout);
  }

  private Result run(String... words) {
    List<String> line = new ArrayList<>(List.of(words));
    line.add("--cache=" + String.join(",", cluster.names));
    line.add("--key-file=" + folder.resolve("key"));
    return CommandsTest.run(line.toArray(String[]::new));
  }
}
