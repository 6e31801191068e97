package fleetwarm.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import fleetwarm.client.FakeNode.Fault;
import fleetwarm.client.admin.CacheAdmin;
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
  void retire_everyMemberAnswers_endsTheEpoch() throws Exception {
    List<FakeNode> nodes = cluster(3);
    nodes.forEach(node -> node.epoch = 4);

    assertThat(admin(nodes, PATIENCE_MS).retire(BUILD)).isEqualTo(5);
    assertThat(nodes).allMatch(node -> node.epoch == 5);
  }

  @Test
  void retire_oneMemberNamedTwiceAndAnotherNot_failsAndChangesNothing() throws Exception {
    List<FakeNode> nodes = cluster(3);
    List<FakeNode> named = List.of(nodes.get(0), nodes.get(0), nodes.get(1));

    assertThatThrownBy(() -> admin(named, 1_000).retire(BUILD))
        .hasMessageContaining("the build stays");
    assertThat(nodes).allMatch(node -> node.epoch == 0);
  }

  private CacheAdmin admin(List<FakeNode> nodes, int timeoutMs) {
    return closing(new CacheAdmin(addresses(nodes), key, Duration.ofMillis(timeoutMs)));
  }
}
