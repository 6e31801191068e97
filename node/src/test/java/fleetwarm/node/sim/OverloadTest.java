package fleetwarm.node.sim;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.node.serve.Budgets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real followers, services and replicas, on nodes that idle followers keep over half busy. */
class OverloadTest {
  private static final int FOLLOWERS = 240;
  private static final int PROMISED_MS = 2_000;

  private final Map<SimNode, SimProcessor> processors = new HashMap<>();
  private final List<SimIdleFollower> followers = new ArrayList<>();
  private SimCluster cluster;

  @BeforeEach
  void start(@TempDir Path folder) {
    cluster = new SimCluster(Budgets.STANDARD, folder);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void pause_ofSoManyNodes_isForgottenWithinHalfAMinute(int paused) {
    follow(/* hasDoor= */ true);
    pause(paused);
    cluster.runFor(30_000);

    assertThat(isCalmForTenSeconds()).isTrue();
  }

  /** All followers then renew their polls at once, every 20 s, unless they get out of step. */
  @Test
  void pause_ofAllNodesAtSeventyPercent_bringsNoRelapse() {
    follow(FOLLOWERS * 4 / 3, /* hasDoor= */ true, 0.65, 0.75);
    pause(3);
    cluster.runFor(30_000);

    for (int stretch = 0; stretch < 9; stretch++) {
      assertThat(isCalmForTenSeconds()).isTrue();
    }
  }

  /** It shows that the simulation can see a storm. */
  @Test
  void pause_ofNodesThatServeAllInOneQueue_leavesAStormBehind() {
    follow(/* hasDoor= */ false);
    pause(3);
    cluster.runFor(60_000);

    assertThat(isCalmForTenSeconds()).isFalse();
  }

  private void follow(boolean hasDoor) {
    follow(FOLLOWERS, hasDoor, 0.5, 0.7);
  }

  private void follow(int count, boolean hasDoor, double leastBusy, double mostBusy) {
    cluster.nodes.forEach(node -> processors.put(node, new SimProcessor(node, hasDoor)));
    for (int i = 0; i < count; i++) {
      List<SimNode> order = new ArrayList<>(cluster.nodes);
      Collections.rotate(order, i);
      Collections.swap(order, 1, 1 + i / order.size() % 2);
      followers.add(new SimIdleFollower(cluster, processors, order));
      cluster.runFor(400);
    }
    cluster.runFor(30_000);
    long before = busyMs();
    assertThat(isCalmForTenSeconds()).isTrue();
    assertThat((busyMs() - before) / 10_000.0 / cluster.nodes.size())
        .isBetween(leastBusy, mostBusy);
  }

  private void pause(int count) {
    cluster.nodes.subList(0, count).forEach(SimNode::pause);
    cluster.runFor(10_000);
    cluster.nodes.forEach(SimNode::resume);
  }

  /** Whether every follower kept hearing from a node, and few made connections. */
  private boolean isCalmForTenSeconds() {
    int before = connections();
    long longestMs = 0;
    for (int look = 0; look < 100; look++) {
      cluster.runFor(100);
      for (SimIdleFollower follower : followers) {
        longestMs = Math.max(longestMs, cluster.world.nowMs() - follower.vouchedAtMs);
      }
    }
    int made = connections() - before;
    System.out.printf(
        "simulated: %d connections, and at worst %d ms of silence%n", made, longestMs);
    return longestMs < PROMISED_MS && made < followers.size() / 2;
  }

  private int connections() {
    return followers.stream().mapToInt(follower -> follower.connections).sum();
  }

  private long busyMs() {
    return processors.values().stream().mapToLong(processor -> processor.busyMs).sum();
  }
}
