package fleetwarm.client;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.protocol.Member;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One of three nodes has only itself for a peer, and answers first. */
class MajoritySenderTest extends Fixture {
  private MajoritySender sender;

  @BeforeEach
  void replaceANodeWithALoneOne() throws IOException {
    List<FakeNode> nodes = cluster(3);
    for (FakeNode node : nodes) {
      node.epoch = 1;
      node.delayMs = 200;
    }
    nodes.set(2, closing(new FakeNode(key, BUILD, new Member(8, 1, 0))));
    Network network = new Network(addresses(nodes), key, Approach.ANY);
    closing(network::close);
    CacheClient.Config config = new CacheClient.Config(addresses(nodes), key, BUILD, "");
    sender = new MajoritySender(config, network, warning -> {});
  }

  @Test
  void report_besideALoneNode_learnsTheClustersEpoch() throws InterruptedException {
    assertThat(sender.report(List.of())).isTrue();
    assertThat(sender.epoch()).isEqualTo(1);
  }

  @Test
  void survey_besideALoneNode_hasTheClustersMajority() throws InterruptedException {
    assertThat(sender.survey())
        .extracting(status -> status.member().cluster())
        .containsExactly(7L, 7L);
  }
}
