package fleetwarm.client;

import fleetwarm.protocol.Request;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class SideFeedTest extends Fixture {
  @Test
  void poll_firstIsHeldUpOnItsWay_anotherLooksBackToTheStart() throws Exception {
    List<FakeNode> nodes = cluster(1);
    long startNs = System.nanoTime();
    AtomicBoolean isFirst = new AtomicBoolean(true);
    AtomicBoolean hasCoveredTheStart = new AtomicBoolean();
    nodes.get(0).onRequest =
        request -> {
          if (request instanceof Request.Follow poll) {
            Threads.sleep(isFirst.getAndSet(false) ? 1_000 : 0);
            if (poll.cursor().lookBackMs() >= 10_000 + Clock.msSince(startNs)) {
              hasCoveredTheStart.set(true);
            }
          }
        };
    CacheClient.Config config = new CacheClient.Config(addresses(nodes), key, BUILD, "");
    Desk desk = new Desk(recorder, Desk.standardBudget());
    Network network = new Network(config, new Resolver(), desk.meters);
    SideFeed feed = new SideFeed(config, network, desk, startNs - 10_000_000_000L);
    try {
      Threads.start("side-feed", feed);

      eventually(hasCoveredTheStart::get);
    } finally {
      feed.close();
      network.close();
    }
  }
}
