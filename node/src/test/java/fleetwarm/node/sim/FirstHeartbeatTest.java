package fleetwarm.node.sim;

import static fleetwarm.node.sim.SimCanary.BUILD;
import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.node.serve.Budgets;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Cursor;
import fleetwarm.protocol.Heartbeat;
import fleetwarm.protocol.Request;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FirstHeartbeatTest {
  @Test
  void longPoll_wheneverItComes_doesNotWaitForTheOthersHeartbeats(@TempDir Path folder) {
    try (SimCluster cluster = new SimCluster(Budgets.STANDARD, folder)) {
      List<Answer> answers = new ArrayList<>();
      follow(cluster, Cursor.START, new SimReply((answer, none) -> answers.add(answer)));
      cluster.runUntil(() -> !answers.isEmpty());
      Cursor cursor = new Cursor(0, ((Answer.Segments) answers.get(0)).position());

      for (int poll = 0; poll < 20; poll++) {
        List<Long> timesMs = new ArrayList<>();
        SimReply reply = new SimReply((answer, none) -> {});
        reply.onHeartbeat = () -> timesMs.add(cluster.world.nowMs());
        follow(cluster, cursor, reply);
        cluster.runFor(230);
        assertThat(timesMs).isNotEmpty();
      }
    }
  }

  private static void follow(SimCluster cluster, Cursor cursor, SimReply reply) {
    Request poll = new Request.Follow(BUILD, "", cursor, Heartbeat.LONGEST_WAIT_MS);
    cluster.serviceOf(cluster.nodes.get(0)).service.handle(poll, reply);
  }
}
