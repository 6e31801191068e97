package fleetwarm.node;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.client.CacheClient;
import fleetwarm.client.Candidacy;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Stance;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real candidacies and real nodes. {@code ElectionTest} has the herd. */
class ChoosingSeedersTest {
  private static final Hash BUILD = Hash.of(new byte[] {1});

  private final List<Candidacy> all = new ArrayList<>();
  private LocalCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path folder) throws Exception {
    cluster = new LocalCluster(folder, 3).startAll();
  }

  @AfterEach
  void stopAll() throws Exception {
    all.forEach(Candidacy::close);
    cluster.close();
  }

  private CacheClient.Config config(FleetKey key, String cohort) {
    return new CacheClient.Config(cluster.addresses(), key, BUILD, cohort);
  }

  /** Gives the stance once a node has decided. */
  private Stance ask(FleetKey key, String cohort) throws Exception {
    AtomicInteger heard = new AtomicInteger();
    Candidacy candidacy =
        Candidacy.start(
            () -> config(key, cohort),
            0,
            new Candidacy.Listener() {
              @Override
              public void heard(Stance stance) {
                heard.addAndGet(stance == Stance.STARTING ? 0 : 1);
              }

              @Override
              public void warn(String message) {}
            });
    all.add(candidacy);
    LocalCluster.await("an answer", () -> heard.get() > 0);
    return candidacy.stance();
  }

  @Test
  void ask_onlyAnotherCohortHasCode_seedsItsOwn() throws Exception {
    try (CacheClient seeder = CacheClient.startWithoutReceiving(config(cluster.key, "day"))) {
      seeder.publish("shop.Cart.add()V", 1, new byte[] {1}, List.of());
      assertThat(seeder.save(30_000)).isEmpty();
    }
    try (var admin = cluster.admin()) {
      admin.save(BUILD, new Note(Note.Kind.NAME, "a note is no code", 1));
      LocalCluster.await(
          "all nodes to have it",
          () -> admin.status().stream().allMatch(node -> hasCode(node.status())));
    }
    assertThat(ask(cluster.key, "day")).isEqualTo(Stance.WATCHING);
    assertThat(ask(cluster.key.forReaders(), "")).isEqualTo(Stance.WATCHING);
    assertThat(ask(cluster.key, "")).isEqualTo(Stance.SEEDING);
  }

  private static boolean hasCode(NodeStatus status) {
    return status != null && status.builds().stream().anyMatch(build -> build.entries() > 0);
  }

  @Test
  void ask_afterAllNodesRestarted_findsThePlaceTaken() throws Exception {
    try (var admin = cluster.admin()) {
      admin.save(BUILD, new Note(Note.Kind.NAME, "shop", 1));
    }
    assertThat(ask(cluster.key, "")).isEqualTo(Stance.SEEDING);
    cluster.stop(0, 1, 2);
    cluster.startAll();
    assertThat(ask(cluster.key, "")).isEqualTo(Stance.RUNNING);

    all.get(0).close();
    LocalCluster.await("a replacement", () -> all.get(1).stance() == Stance.SEEDING);
  }
}
