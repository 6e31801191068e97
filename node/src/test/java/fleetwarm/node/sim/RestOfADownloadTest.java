package fleetwarm.node.sim;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.node.serve.Budgets;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A follower tells a node that does not know its chain what it has had. */
class RestOfADownloadTest {
  private static final Budgets SMALL_SLICES =
      new Budgets(2_000, 1 << 20, 1 << 20, 1 << 20, 1 << 20, 1_024, 1_024);

  private SimCluster cluster;
  private SimCanary canary;

  @BeforeEach
  void seed(@TempDir Path folder) {
    cluster = new SimCluster(SMALL_SLICES, folder);
    canary = new SimCanary(cluster.world, cluster.nodes.size(), cluster::services);
    canary.isCalm = true;
    publish();
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void pack_goesOnAtAnotherNodeAfterTheBuildHasGrown_bringsEachEntryOnce() {
    SimReader reader = brokenAfter(6);
    publish();

    goOn(reader);

    assertThat(reader.repeats).isZero();
  }

  @Test
  void pack_followersHaveReadMoreAndLess_bringsEachOfThemAll() {
    SimReader ahead = brokenAfter(7);
    SimReader behind = brokenAfter(5);
    SimReader between = brokenAfter(6);
    publish();

    goOn(ahead);
    goOn(behind);
    goOn(between);

    assertThat(behind.repeats).isZero();
    assertThat(between.repeats).as("it shares the rest of the one behind it").isPositive();
  }

  @Test
  void feed_goesOnAtAnotherNode_bringsEachEntryOnce() {
    SimReader reader = new SimReader(cluster, cluster.nodes.get(0));
    cluster.runUntil(() -> reader.hasWholePack);
    reader.leave();
    cluster.runFor(1_000);
    publish();
    reader.resume();
    reader.segmentsLeft = 4;
    cluster.runUntil(() -> reader.segmentsLeft < 0);

    goOn(reader);

    assertThat(reader.repeats).isZero();
  }

  private SimReader brokenAfter(int segments) {
    SimReader reader = new SimReader(cluster, cluster.nodes.get(0));
    reader.segmentsLeft = segments;
    cluster.runUntil(() -> reader.segmentsLeft < 0);
    assertThat(reader.hasWholePack).isFalse();
    return reader;
  }

  private void goOn(SimReader reader) {
    reader.node = cluster.nodes.get(1);
    reader.resumeWithout();
    cluster.runFor(3_000);
    assertThat(reader.hasWholePack).isTrue();
    assertThat(reader.arrivedAtMs.keySet())
        .containsAll(canary.saved.stream().map(SimCanary.Made::routine).toList());
  }

  private void publish() {
    for (int i = 0; i < 100; i++) {
      canary.publish();
      cluster.runFor(100);
    }
    cluster.runFor(30_000);
  }
}
