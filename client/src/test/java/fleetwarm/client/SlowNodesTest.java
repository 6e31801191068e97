package fleetwarm.client;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.client.FakeNode.Fault;
import fleetwarm.client.admin.CacheAdmin;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.Request;
import java.io.IOException;
import java.math.BigInteger;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The first nodes that a client asks begin their answers, and then are slow. {@link FollowingTest}
 * has the time that each may cost.
 */
class SlowNodesTest extends Fixture {
  private static final int MINORITY = 3;
  private static final int ENTRY_BYTES = 100_000;

  /** What a thin link of 20 kB/s has sent after 0.8 s. */
  private static final int TRIAL_BYTES = 6 * 4_096;

  enum Slowness {
    STALLS,
    THIN;

    void befall(FakeNode node) {
      node.stallsAfter = this == STALLS ? 8_192 : Integer.MAX_VALUE;
      node.throttleMs = this == THIN ? 200 : 0;
      node.firstBytes = 8_192;
    }
  }

  private final Random random = new Random(1);
  private final AtomicInteger slowed = new AtomicInteger();

  @ParameterizedTest
  @EnumSource
  void fetch_minorityIsSlowInTheAnswer_getsItFromAnother(Slowness slowness) throws Exception {
    List<FakeNode> nodes = cluster(2 * MINORITY + 1);
    Entry entry = storeLarge(nodes, "a", false);
    slowTheFirstAsked(nodes, slowness);
    CacheAdmin admin = closing(new CacheAdmin(addresses(nodes), key, Duration.ofSeconds(8)));

    assertThat(admin.fetch(BUILD, entry.name()).entries()).containsExactly(entry);
    assertSlowOnesWereLeftSoon(nodes);
  }

  @ParameterizedTest
  @EnumSource
  void requestVariants_minorityIsSlowInTheAnswer_delivers(Slowness slowness) throws Exception {
    List<FakeNode> nodes = cluster(2 * MINORITY + 1);
    storeLarge(nodes, "a", false);
    CacheClient client = client(nodes);
    eventually(() -> recorder.booted);
    for (FakeNode node : nodes) {
      node.onRequest = asked -> slowIf(asked instanceof Request.FetchRoutine, node, slowness);
    }

    client.requestVariants("a");
    eventually(() -> recorder.routines().contains("a"));
    assertThat(client.counters().problem()).isEmpty();
    assertSlowOnesWereLeftSoon(nodes);
  }

  @ParameterizedTest
  @EnumSource
  void start_minorityIsSlowInThePack_bootsWithoutAFailure(Slowness slowness) throws Exception {
    List<FakeNode> nodes = cluster(2 * MINORITY + 1);
    storeLarge(nodes, "a", true);
    storeLarge(nodes, "b", true);
    slowTheFirstAsked(nodes, slowness);
    CacheClient client = client(nodes);

    eventually(() -> recorder.booted);
    assertThat(recorder.routines()).containsExactly("a", "b");
    assertThat(client.counters().problem()).isEmpty();
    assertSlowOnesWereLeftSoon(nodes);
  }

  @ParameterizedTest
  @EnumSource
  void follow_minorityIsSlowInTheFeed_goesOnWithoutAFailure(Slowness slowness) throws Exception {
    List<FakeNode> nodes = cluster(2 * MINORITY + 1);
    CacheClient client = client(nodes);
    eventually(() -> recorder.booted);
    slowTheFirstAsked(nodes, slowness);
    eventually(() -> slowed.get() > 0);

    storeLarge(nodes, "a", true);
    eventually(() -> recorder.routines().contains("a"));
    assertThat(client.counters().problem()).isEmpty();
    assertSlowOnesWereLeftSoon(nodes);
  }

  @Test
  void requestVariants_nodesDieInALargeAnswer_getsItFromTheLast() throws Exception {
    List<FakeNode> nodes = clusterWhoseFirstTwoAskedDie();
    CacheClient client = client(nodes);
    eventually(() -> recorder.booted);

    client.requestVariants("a");

    eventually(() -> recorder.routines().contains("a"));
    assertThat(nodes).allMatch(node -> !node.requests(Request.FetchRoutine.class).isEmpty());
  }

  /** No node counts as silent here, since a busy machine would add hedges to the count. */
  @Test
  void requestVariants_nodesDieInALargeAnswer_takesThreeRequests() throws Exception {
    List<Address> addresses = addresses(clusterWhoseFirstTwoAskedDie());
    SharedState shared = new SharedState(recorder, SharedState.standardBudget());
    Network network =
        new Network(addresses, key, Approach.ANY, new Resolver(), shared.meters, PATIENCE_MS);
    closing((AutoCloseable) network::close);
    var config = new CacheClient.Config(addresses, key, BUILD, "mix");

    new VariantFetcher(config, network, shared).request("a");

    eventually(() -> recorder.routines().contains("a"));
    assertThat(slowed).hasValue(3);
  }

  @Test
  void fetch_nodesDieInALargeAnswerAndTheLastIsLate_waitsForIt() throws Exception {
    List<FakeNode> nodes = cluster(3);
    Entry entry = storeLarge(nodes, "a", false);
    nodes.get(0).fault = Fault.DIES_MID_ANSWER;
    nodes.get(1).fault = Fault.DIES_MID_ANSWER;
    nodes.get(2).delayMs = 1_000;
    Network network = new Network(addresses(nodes), key, Approach.ANY);
    closing((AutoCloseable) network::close);
    Request request = new Request.FetchName(BUILD, entry.name());

    Answer.Found found =
        new Fetcher(Links.inOrder(network), 0)
            .fetch(request, Answer.Found.class, Clock.after(PATIENCE_MS));

    assertThat(found.entries()).containsExactly(entry);
  }

  @Test
  void start_allNodesAreSlowAsInAHerd_takesLittleMoreThanThePack() throws Exception {
    List<FakeNode> nodes = cluster(5);
    for (int i = 0; i < 10; i++) {
      storeLarge(nodes, "r" + i, true);
    }
    nodes.forEach(node -> node.throttleMs = 20);
    client(nodes);

    eventually(() -> recorder.booted);
    assertThat(nodes.stream().mapToLong(node -> node.sentBytes.get()).sum())
        .isLessThan(nodes.get(0).packBytes() * 5 / 4);
  }

  private List<FakeNode> clusterWhoseFirstTwoAskedDie() throws IOException {
    List<FakeNode> nodes = cluster(3);
    storeLarge(nodes, "a", false);
    for (FakeNode node : nodes) {
      node.onRequest =
          asked -> {
            if (asked instanceof Request.FetchRoutine && slowed.incrementAndGet() < 3) {
              node.fault = Fault.DIES_MID_ANSWER;
            }
          };
    }
    return nodes;
  }

  private Entry storeLarge(List<FakeNode> nodes, String routine, boolean inPack) {
    String code = new BigInteger(8 * ENTRY_BYTES, random).toString(32);
    List<Entry> same = nodes.stream().map(n -> store(n, BUILD, routine, code, inPack)).toList();
    return same.get(0);
  }

  private void slowTheFirstAsked(List<FakeNode> nodes, Slowness slowness) {
    nodes.forEach(node -> node.onRequest = asked -> slowIf(true, node, slowness));
  }

  private void slowIf(boolean wanted, FakeNode node, Slowness slowness) {
    if (wanted && !isSlow(node) && slowed.incrementAndGet() <= MINORITY) {
      slowness.befall(node);
    }
  }

  private static boolean isSlow(FakeNode node) {
    return node.throttleMs > 0 || node.stallsAfter < Integer.MAX_VALUE;
  }

  private static void assertSlowOnesWereLeftSoon(List<FakeNode> nodes) {
    assertThat(nodes)
        .filteredOn(SlowNodesTest::isSlow)
        .hasSize(MINORITY)
        .allSatisfy(node -> assertThat(node.sentBytes).hasValueLessThan(TRIAL_BYTES + 1));
  }
}
