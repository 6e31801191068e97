package fleetwarm.node.sim;

import static fleetwarm.node.sim.SimCanary.BUILD;
import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.node.serve.Budgets;
import fleetwarm.node.serve.Service;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Cursor;
import fleetwarm.protocol.Heartbeat;
import fleetwarm.protocol.Request;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RhythmTest {
  private SimCluster cluster;
  private Cursor cursor;

  @BeforeEach
  void boot(@TempDir Path folder) {
    cluster = new SimCluster(Budgets.STANDARD, folder);
    List<Answer> answers = new ArrayList<>();
    follow(Cursor.START, new SimReply((answer, none) -> answers.add(answer)));
    cluster.runUntil(() -> !answers.isEmpty());
    cursor = new Cursor(0, ((Answer.Segments) answers.get(0)).position());
  }

  @AfterEach
  void close() {
    cluster.close();
  }

  @Test
  void crowd_arrivingAtOnce_getsItsHeartbeatsSpreadAndAtTheirRate() {
    hold(1_200);
    cluster.runFor(1_000);
    List<List<Long>> crowd = hold(5_000);
    cluster.runFor(10_000);

    Map<Long, Integer> perBeat = new HashMap<>();
    for (List<Long> timesMs : crowd) {
      assertThat(timesMs).hasSizeBetween(20, 21);
      timesMs.stream().skip(1).forEach(atMs -> perBeat.merge(atMs / 100, 1, Integer::sum));
    }
    assertThat(perBeat.values()).allMatch(count -> count < crowd.size() / 2);
  }

  /** A follower leaves after 800 ms of silence. */
  @ParameterizedTest
  @ValueSource(ints = {0, 100, 200, 300, 400})
  void heartbeat_itsRoundIsLate_comesWithTheNextPromptOne(int offsetMs) {
    List<Long> timesMs = hold(1).get(0);
    cluster.runFor(2_000 + offsetMs);
    cluster.nodes.subList(1, 3).forEach(SimNode::pause);
    cluster.runFor(380);
    cluster.nodes.subList(1, 3).forEach(SimNode::resume);
    long resumedMs = cluster.world.nowMs();
    cluster.runFor(2_000);

    long beforeMs = timesMs.stream().filter(atMs -> atMs < resumedMs).reduce(0L, Math::max);
    long afterMs = timesMs.stream().filter(atMs -> atMs >= resumedMs).findFirst().orElseThrow();
    assertThat(afterMs).isLessThan(Math.max(beforeMs + Heartbeat.INTERVAL_MS, resumedMs) + 80);
  }

  @Test
  void poll_namesNoWait_isNotKeptForABeat() {
    int polls = 50;
    long startMs = cluster.world.nowMs();
    for (int i = 0; i < polls; i++) {
      List<Answer> answers = new ArrayList<>();
      Request poll = new Request.Follow(BUILD, "", cursor, 0);
      SimReply reply = new SimReply((answer, none) -> answers.add(answer));
      cluster.serviceOf(cluster.nodes.get(0)).service.handle(poll, reply);
      cluster.runUntil(() -> !answers.isEmpty());
      assertThat(answers).singleElement().isInstanceOf(Answer.Segments.class);
    }

    assertThat(cluster.world.nowMs() - startMs).isLessThan(polls * Service.BEAT_MS / 2);
  }

  /** Gives the times of each poll's heartbeats. */
  private List<List<Long>> hold(int polls) {
    List<List<Long>> all = new ArrayList<>();
    for (int i = 0; i < polls; i++) {
      List<Long> timesMs = new ArrayList<>();
      SimReply reply = new SimReply((answer, none) -> {});
      reply.onHeartbeat = () -> timesMs.add(cluster.world.nowMs());
      follow(cursor, reply);
      all.add(timesMs);
    }
    return all;
  }

  private void follow(Cursor from, SimReply reply) {
    Request poll = new Request.Follow(BUILD, "", from, Heartbeat.LONGEST_WAIT_MS);
    cluster.serviceOf(cluster.nodes.get(0)).service.handle(poll, reply);
  }
}
