package fleetwarm.node.sim;

import static fleetwarm.node.sim.SimCanary.BUILD;
import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.client.PublishAttempt;
import fleetwarm.node.serve.Budgets;
import fleetwarm.protocol.Chunk;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.Label;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Seeders send their queues at once, while only one of the nodes has a follower. */
class PacingTest {
  private static final int SEEDERS = 20;
  private static final int ENTRIES_EACH = 40;
  private static final int ENTRY_BYTES = 100_000;
  private static final Budgets HALF_SLICES =
      new Budgets(500_000, 1 << 20, 1 << 20, 1 << 20, 1 << 20, 1_024, 1_024);

  private final Map<String, Long> savedAtMs = new HashMap<>();
  private SimCluster cluster;
  private SimReader follower;

  @BeforeEach
  void follow(@TempDir Path folder) {
    cluster = new SimCluster(HALF_SLICES, folder);
    follower = new SimReader(cluster, cluster.nodes.get(0));
    cluster.runUntil(() -> follower.hasWholePack);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  /** The node writes under 7 MB of the feed in a second, and saves could go ten times as fast. */
  @Test
  void burst_fasterThanTheFeed_delaysSavesAndNoSavedEntry() {
    cluster.serviceOf(cluster.nodes.get(0)).extraTurnMs = 70;
    sendAllQueues();
    cluster.runUntil(() -> follower.arrivedAtMs.size() == savedAtMs.size());

    assertThat(savedAtMs)
        .allSatisfy(
            (routine, atMs) ->
                assertThat(follower.arrivedAtMs.get(routine) - atMs).isLessThan(2_000));
  }

  /** At the lowest pace it would take 38 s, and a seeder that exits waits for 20. */
  @Test
  void burst_whileOneNodesFeedHardlyMoves_isSavedAtThePaceOfTheOthers() {
    cluster.serviceOf(cluster.nodes.get(0)).extraTurnMs = 1_000;
    long startMs = cluster.world.nowMs();
    sendAllQueues();

    assertThat(cluster.world.nowMs() - startMs).isLessThan(20_000);
    assertThat(follower.arrivedAtMs).hasSizeLessThan(savedAtMs.size() / 2);
  }

  @Test
  void links_thatAreOnlySlow_slowNoPublisher() {
    cluster.nodes.forEach(node -> node.delayMs = 100);
    cluster.runFor(90_000);

    for (int look = 0; look < 90; look++) {
      cluster.runFor(1_000);
      assertThat(cluster.services())
          .allMatch(each -> each.service.gauges().publishBytesPerSecond() >= 4 << 20);
    }
  }

  private void sendAllQueues() {
    for (int seeder = 0; seeder < SEEDERS; seeder++) {
      send(seeder * ENTRIES_EACH);
    }
    cluster.runUntil(() -> savedAtMs.size() == SEEDERS * ENTRIES_EACH);
  }

  /** Sends an entry until it is saved, and then its seeder's next. */
  private void send(int number) {
    Chunk code = Chunk.of(ByteBuffer.allocate(ENTRY_BYTES).putInt(number).array());
    Entry entry = Entry.of(new Label(BUILD, "r" + number, "a", 1, 1), code.hash(), List.of());
    PublishAttempt attempt = new PublishAttempt(List.of(entry), Map.of(code.hash(), code), 3, 0);
    for (SimService to : cluster.services()) {
      SimReply reply =
          new SimReply(
              (answer, none) -> {
                if (attempt.state() == PublishAttempt.State.PENDING) {
                  attempt.answered(to.node.index, answer);
                  goOn(number, attempt.state());
                }
              });
      to.node.after(1, () -> to.service.handle(attempt.request(), reply));
    }
  }

  private void goOn(int number, PublishAttempt.State state) {
    if (state == PublishAttempt.State.SAVED) {
      savedAtMs.put("r" + number, cluster.world.nowMs());
      if ((number + 1) % ENTRIES_EACH != 0) {
        send(number + 1);
      }
    } else if (state != PublishAttempt.State.PENDING) {
      cluster.world.after(50, () -> send(number));
    }
  }
}
