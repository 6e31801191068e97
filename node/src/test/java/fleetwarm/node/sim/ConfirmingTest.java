package fleetwarm.node.sim;

import static fleetwarm.node.sim.SimCanary.BUILD;
import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.node.serve.Budgets;
import fleetwarm.node.store.LastingRevocations;
import fleetwarm.protocol.Census;
import fleetwarm.protocol.Confirmations;
import fleetwarm.protocol.Cursor;
import fleetwarm.protocol.Heartbeat;
import fleetwarm.protocol.Request;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The polls of instances that have dropped a revoked build's code. */
class ConfirmingTest {
  private SimCluster cluster;
  private int heartbeats;

  @BeforeEach
  void revoke(@TempDir Path folder) {
    cluster = new SimCluster(Budgets.STANDARD, folder);
    cluster.nodes.forEach(node -> LastingRevocations.put(BUILD, node.store));
    cluster.runFor(1_000);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void poll_noToolCounts_isHeldForItsWait() {
    SimReply poll = poll(Census.REVOKED);
    cluster.runFor(19_000);
    assertThat(poll.ended).isFalse();
    assertThat(heartbeats).isGreaterThanOrEqualTo(37);

    cluster.runFor(1_000);
    assertThat(poll.ended).isTrue();
  }

  @Test
  void poll_ofAnInstanceThatMayHaveCode_isNotHeld() {
    assertThat(endsSoon(poll(Census.WARM))).isTrue();
  }

  @Test
  void poll_aToolCounts_isNotHeldUntilThatIsOver() {
    SimReply held = poll(Census.REVOKED);
    assertThat(endsSoon(held)).isFalse();
    send(new Request.ListConfirmations(BUILD));

    assertThat(endsSoon(held)).isTrue();
    assertThat(endsSoon(poll(Census.REVOKED))).isTrue();
    cluster.runFor(Confirmations.LIFE_MS);
    assertThat(endsSoon(poll(Census.REVOKED))).isFalse();
  }

  @Test
  void poll_itsNodeIsCutOff_isEnded() {
    SimReply held = poll(Census.REVOKED);
    assertThat(endsSoon(held)).isFalse();
    cluster.nodes.subList(1, 3).forEach(SimNode::pause);
    cluster.runFor(4_000);

    assertThat(held.ended).isTrue();
  }

  private boolean endsSoon(SimReply poll) {
    cluster.runFor(700);
    return poll.ended;
  }

  private SimReply poll(String state) {
    return send(new Request.Follow(BUILD, "", Cursor.START, Heartbeat.LONGEST_WAIT_MS, state));
  }

  private SimReply send(Request request) {
    SimReply reply = new SimReply((answer, none) -> {});
    reply.onHeartbeat = () -> heartbeats++;
    cluster.serviceOf(cluster.nodes.get(0)).service.handle(request, reply);
    return reply;
  }
}
