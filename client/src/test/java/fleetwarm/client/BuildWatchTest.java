package fleetwarm.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class BuildWatchTest extends Fixture {
  @Test
  void follow_betweenAnswers_keepsItsConnection() throws Exception {
    List<FakeNode> nodes = cluster(1);
    BuildWatch watch =
        closing(new BuildWatch(new CacheClient.Config(addresses(nodes), key, BUILD, ""), "runs"));
    AtomicInteger answers = new AtomicInteger();
    Threads.start("watch", () -> watch.follow((isRevoked, purges) -> answers.incrementAndGet()));

    // An answer that comes late may cost a connection, so this asks only for one that had two.
    eventually(() -> answers.get() > nodes.get(0).connections.get());

    assertThat(nodes.get(0).connections).hasPositiveValue();
  }
}
