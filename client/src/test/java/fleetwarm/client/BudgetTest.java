package fleetwarm.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import fleetwarm.client.FakeNode.Fault;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Request;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

/** A stall only lengthens the pauses that these measure. */
class BudgetTest extends Fixture {
  private static final long HOUR_NS = 3_600_000_000_000L;

  @Test
  void publish_aNodeNamesADelay_waitsForIt() throws Exception {
    List<FakeNode> nodes = cluster(1);
    nodes.get(0).namesDelay = true;

    assertThat(msBetweenRefusedPublishes(nodes.get(0), new Bearings(addresses(nodes))))
        .isGreaterThanOrEqualTo(1_000);
  }

  @Test
  void publish_anotherJobHasSpentTheBudget_retriesOnlySlowly() throws Exception {
    List<FakeNode> nodes = cluster(1);

    assertThat(msBetweenRefusedPublishes(nodes.get(0), spent(nodes))).isGreaterThanOrEqualTo(800);
  }

  @Test
  void fetch_anotherJobHasSpentTheBudget_asksOneMoreThanAMinority() throws Exception {
    List<FakeNode> nodes = cluster(5);
    nodes.forEach(node -> node.fault = Fault.NOT_READY);
    var config = new CacheClient.Config(addresses(nodes), key, BUILD, "");
    Network network =
        new Network(config.through(through(spent(nodes))), new Resolver(), new Meters());
    Request request = new Request.FetchRoutine(BUILD, "a", "", 1);
    Fetcher fetcher = new Fetcher(Links.inOrder(network), 0);

    assertThatThrownBy(() -> fetcher.fetch(request, Answer.Found.class, Clock.after(PATIENCE_MS)))
        .isInstanceOf(IOException.class);
    network.close();
    assertThat(nodes)
        .filteredOn(node -> !node.requests(Request.FetchRoutine.class).isEmpty())
        .hasSize(3);
  }

  /** It has no token for the next hour. */
  private static Bearings spent(List<FakeNode> nodes) {
    Bearings bearings = new Bearings(addresses(nodes));
    bearings.budget.spend(8, System.nanoTime() + HOUR_NS);
    return bearings;
  }

  private static Approach through(Bearings bearings) {
    return new Approach(null, null, /* isFixed= */ false, bearings);
  }

  private long msBetweenRefusedPublishes(FakeNode node, Bearings bearings) throws Exception {
    List<Long> timesNs = new CopyOnWriteArrayList<>();
    node.fault = Fault.NOT_READY;
    node.onRequest =
        request -> {
          if (request instanceof Request.Publish) {
            timesNs.add(System.nanoTime());
          }
        };
    var config = new CacheClient.Config(List.of(node.address()), key, BUILD, "");
    CacheClient client =
        closing(CacheClient.startWithoutReceiving(config.through(through(bearings))));
    var unused = client.publish("a", 1, new byte[1], List.of());
    // The first failure may have it look for other members, and try those at once.
    eventually(() -> timesNs.size() >= 4);
    return (timesNs.get(3) - timesNs.get(2)) / 1_000_000;
  }
}
