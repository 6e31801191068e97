package fleetwarm.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import fleetwarm.client.FakeNode.Fault;
import fleetwarm.protocol.Entry;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class CacheAdminTest extends Fixture {
  @Test
  void fetch_byNameAndByRoutine_findsWhatIsThere() throws Exception {
    List<FakeNode> nodes = cluster(1);
    Entry entry = store(nodes.get(0), BUILD, "a", "1", true);
    CacheAdmin admin = admin(nodes, PATIENCE_MS);

    assertThat(admin.fetch(BUILD, entry.name()).entries()).containsExactly(entry);
    assertThat(admin.fetch(BUILD, "a", "").entries()).containsExactly(entry);
    assertThat(admin.fetch(BUILD, "b", "").entries()).isEmpty();
  }

  @Test
  void fetch_nodeNotReady_isNeverTakenForAbsent() throws Exception {
    List<FakeNode> nodes = cluster(1, "a");
    nodes.get(0).fault = Fault.NOT_READY;

    assertThatThrownBy(() -> admin(nodes, 1_000).fetch(BUILD, "a", ""))
        .hasMessageContaining("catching up");
  }

  @Test
  void fetch_timeRunsOutInALaterTry_stillNamesTheEarlierCause() throws Exception {
    List<FakeNode> nodes = cluster(1, "a");
    FakeNode node = nodes.get(0);
    node.fault = Fault.NOT_READY;
    node.onRequest = request -> node.delayMs = node.requests.size() > 1 ? PATIENCE_MS : 0;

    assertThatThrownBy(() -> admin(nodes, 3_000).fetch(BUILD, "a", ""))
        .hasMessageContainingAll("catching up", "no answer in time");
  }

  @Test
  void status_oneNodeSilent_namesItsProblem() throws Exception {
    List<FakeNode> nodes = cluster(2);
    nodes.get(0).fault = Fault.SILENT;

    List<CacheAdmin.NodeAnswer> answers = admin(nodes, 1_500).status();

    assertThat(answers.get(0).status()).isNull();
    assertThat(answers.get(0).problem()).isNotEmpty();
    assertThat(answers.get(1).status().member().index()).isEqualTo(1);
  }

  @Test
  void retire_nodesInDifferentEpochs_goesPastTheHighest() throws Exception {
    List<FakeNode> nodes = cluster(3);
    nodes.get(0).fault = Fault.HANGS_UP;
    nodes.get(1).epoch = 4;

    assertThat(admin(nodes, PATIENCE_MS).retire(BUILD)).isEqualTo(5);
    assertThat(nodes.get(2).epoch).isEqualTo(5);
  }

  @Test
  void retire_noMajority_failsAndChangesNothing() throws Exception {
    FakeNode node = cluster(3).get(0);

    assertThatThrownBy(() -> admin(List.of(node, node), PATIENCE_MS).retire(BUILD))
        .hasMessageContaining("no majority");
    assertThat(node.epoch).isZero();
  }

  private CacheAdmin admin(List<FakeNode> nodes, int timeoutMs) {
    return closing(new CacheAdmin(addresses(nodes), key, Duration.ofMillis(timeoutMs)));
  }
}
