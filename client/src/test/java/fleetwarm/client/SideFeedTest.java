package fleetwarm.client;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.protocol.Request;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class SideFeedTest extends Fixture {
  private static final int AGE_MS = 10_000;

  @Test
  void poll_firstIsHeldUpOnItsWay_anotherLooksBackToTheStart() throws Exception {
    follow(List.of(1_000), SideFeedTest::hasCoveredTheStart);
  }

  @Test
  void poll_secondIsHeldUpForLonger_anotherStillLooksBackToTheStart() throws Exception {
    follow(List.of(300, 1_000), SideFeedTest::hasCoveredTheStart);
  }

  @Test
  void poll_firstIsHeldUpOnItsWay_theNextAsksForLittleOfThePack() throws Exception {
    assertThat(follow(List.of(1_000), polls -> polls.size() > 1).get(1)).isLessThan(500);
  }

  private static boolean hasCoveredTheStart(List<Long> polls) {
    return polls.stream().anyMatch(beyondMs -> beyondMs >= 0);
  }

  /**
   * Holds the first polls up for so many ms each. Waits for a condition on how far each poll has
   * looked back beyond the follower's start, and returns those ms.
   */
  private List<Long> follow(List<Integer> delaysMs, Predicate<List<Long>> isEnough)
      throws Exception {
    List<FakeNode> nodes = cluster(1);
    long startNs = System.nanoTime();
    List<Long> polls = new CopyOnWriteArrayList<>();
    nodes.get(0).onRequest =
        request -> {
          if (request instanceof Request.Follow poll) {
            Threads.sleep(polls.size() < delaysMs.size() ? delaysMs.get(polls.size()) : 0);
            polls.add((long) poll.cursor().lookBackMs() - AGE_MS - Clock.msSince(startNs));
          }
        };
    CacheClient.Config config = new CacheClient.Config(addresses(nodes), key, BUILD, "");
    Desk desk = new Desk(recorder, Desk.standardBudget());
    Network network = new Network(config, new Resolver(), desk.meters);
    SideFeed feed = new SideFeed(config, network, desk, startNs - AGE_MS * 1_000_000L);
    try {
      Threads.start("side-feed", feed);
      eventually(() -> isEnough.test(polls));
      return polls;
    } finally {
      feed.close();
      network.close();
    }
  }
}
