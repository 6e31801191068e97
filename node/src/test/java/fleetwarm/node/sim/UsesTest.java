package fleetwarm.node.sim;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.node.replica.Members;
import fleetwarm.node.serve.Budgets;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.Sealer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UsesTest {
  @TempDir Path folder;

  @Test
  void use_atACutOffNodeThatLacksTheBuild_countsEverywhereAfterItsRestart() {
    try (SimCluster cluster = new SimCluster(Budgets.STANDARD, folder)) {
      SimNode lone = cluster.nodes.get(2);
      List<SimService> others = cluster.services().subList(0, 2);
      others.forEach(other -> lone.cannotReach.add(other.node));
      SimCanary canary = new SimCanary(cluster.world, 3, () -> others);
      canary.isCalm = true;
      canary.publish();
      cluster.runUntil(() -> !canary.saved.isEmpty());
      cluster.runFor(60_000);

      long usedAtMs = cluster.world.nowMs();
      Request fetch = new Request.FetchRoutine(SimCanary.BUILD, "r", "", 1);
      cluster.serviceOf(lone).service.handle(fetch, new SimReply((answer, none) -> {}));
      cluster.runFor(2_000);
      cluster.stop(lone);
      lone.cannotReach.clear();
      cluster.start(lone, 10_000);

      assertThat(statusOf(others.get(0), cluster).builds())
          .extracting(NodeStatus.Build::lastSeenInUseEpochMs)
          .containsExactly(usedAtMs);
    }
  }

  /** That release left no sign of whether it had stopped, so its disk may be a snapshot. */
  @Test
  void start_onADiskOfCd585b2e_leavesAGap() {
    World world = new World(1, Bug.NONE, line -> {});
    List<SimNode> nodes = new ArrayList<>();
    SimNode node =
        new SimNode(world, new Members(List.of("a"), 0), new SimNetwork(world, nodes), any -> {});
    nodes.add(node);
    node.start(); // Without a service it keeps no gaps, as that release.
    world.runFor(5_000);
    node.losePower();
    node.start();
    SimService.Setup setup =
        new SimService.Setup(world, new Sealer(FleetKey.generate()), Budgets.STANDARD, folder);
    try (SimService unused = new SimService(setup, node)) {
      world.runFor(5_000);
      assertThat(node.replica.lastGapEpochMs()).isGreaterThanOrEqualTo(5_000);
    }
  }

  private static NodeStatus statusOf(SimService node, SimCluster cluster) {
    List<NodeStatus> told = new ArrayList<>();
    node.service.handle(
        new Request.Status(), new SimReply((answer, none) -> told.add((NodeStatus) answer)));
    cluster.runUntil(() -> !told.isEmpty());
    return told.get(0);
  }
}
