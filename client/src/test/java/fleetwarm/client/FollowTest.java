package fleetwarm.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.EnumSource.Mode.EXCLUDE;

import fleetwarm.client.FakeNode.Fault;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Heartbeat;
import fleetwarm.protocol.Limits;
import fleetwarm.protocol.Member;
import fleetwarm.protocol.Received;
import fleetwarm.protocol.Request;
import java.io.IOException;
import java.math.BigInteger;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FollowTest extends Fixture {
  private final Set<Class<?>> interruptedAt = ConcurrentHashMap.newKeySet();

  private static final String[] PACK = {"a", "b", "c", "d", "e", "f"};

  @Test
  void start_healthyCache_deliversThePackThenTheFeed() throws Exception {
    List<FakeNode> nodes = cluster(1, "a", "b");
    CacheClient client = client(nodes);
    eventually(() -> recorder.booted);
    assertThat(recorder.routines()).containsExactly("a", "b");

    store(nodes.get(0), BUILD, "c", "late", true);
    eventually(() -> recorder.entries.size() == 3);

    Received late = recorder.entries.get(2);
    assertThat(late.code().raw(4)).isEqualTo(bytes("late"));
    assertThat(late.catalog()).isSameAs(recorder.entries.get(0).catalog());
    assertThat(recorder.reachable).containsExactly(true);
    assertThat(client.counters().received()).isEqualTo(3);
    assertThat(nodes.get(0).connections).hasValue(1);
  }

  @Test
  void follow_firstPollAfterThePack_doesNotWait() throws Exception {
    FakeNode node = cluster(1, "a").get(0);
    client(List.of(node));
    eventually(() -> node.requests.size() >= 3);

    assertThat(node.requests(Request.Follow.class))
        .extracting(Request.Follow::waitMs)
        .startsWith(0, 0, Limits.FOLLOW_WAIT_MS);
  }

  @Test
  void follow_heartbeatsStopAfterTheUsualDeadline_movesOnWithoutAnOutage() throws Exception {
    List<FakeNode> nodes = cluster(2, "a");
    nodes.forEach(node -> node.heartbeats = 7);
    client(nodes);
    eventually(() -> nodes.stream().allMatch(FollowTest::hasHadALongPoll));

    assertThat(recorder.reachable).containsExactly(true);
  }

  private static boolean hasHadALongPoll(FakeNode node) {
    return node.requests(Request.Follow.class).stream()
        .anyMatch(follow -> Heartbeat.mostFor(follow) > 0);
  }

  @Test
  void start_longOutage_findsTheOneNodeThatIsBack() throws Exception {
    List<FakeNode> nodes = cluster(5, "a");
    nodes.forEach(node -> node.fault = Fault.NOT_READY);
    CacheClient client = client(nodes);
    eventually(() -> client.counters().requests() > 5 * 5);

    nodes.forEach(node -> node.fault = Fault.SILENT);
    nodes.get(3).fault = Fault.NONE;
    eventually(() -> recorder.booted);
  }

  @Test
  void start_emptyCache_boots() throws Exception {
    client(cluster(3));
    eventually(() -> recorder.booted);
    assertThat(recorder.entries).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(mode = EXCLUDE, names = "NONE")
  void start_allNodesButOneFaulty_getsEveryEntryOnce(Fault fault) throws Exception {
    List<FakeNode> nodes = cluster(2, PACK);
    nodes.get(0).fault = fault;
    // Clients start at a random node, so start new ones until one has met the fault.
    while (nodes.get(0).connections.get() == 0) {
      Recorder own = new Recorder();
      client(addresses(nodes), key, own);
      eventually(() -> own.booted);
      assertThat(own.routines()).containsExactly(PACK);
    }
  }

  @ParameterizedTest
  @EnumSource(
      mode = EXCLUDE,
      names = {"NONE", "FULL", "NEVER_READS"})
  void start_cacheFaultyThenBack_saysSoOnceAndRecovers(Fault fault) throws Exception {
    List<FakeNode> nodes = cluster(1, "a");
    nodes.get(0).fault = fault;
    CacheClient client = client(nodes);
    eventually(() -> !recorder.reachable.isEmpty());
    assertThat(recorder.booted).isFalse();
    assertThat(client.counters().problem()).startsWith(nodes.get(0).address() + ": ");

    nodes.get(0).fault = Fault.NONE;
    eventually(() -> recorder.booted);
    assertThat(recorder.reachable).containsExactly(false, true);
    assertThat(recorder.routines()).containsExactly("a");
  }

  @Test
  void start_downloadBreaks_goesOnWhereItStopped() throws Exception {
    List<FakeNode> nodes = cluster(1, PACK);
    nodes.get(0).fault = Fault.DIES_MID_ANSWER;
    client(nodes);
    eventually(() -> nodes.get(0).requests.size() >= 2);

    assertThat(nodes.get(0).requests(Request.Follow.class).get(1).cursor().chain()).isNotZero();
  }

  @Test
  void follow_itsNodeFallsSilent_movesToOneWithAnotherPack() throws Exception {
    List<FakeNode> nodes = cluster(2);
    nodes.get(1).fault = Fault.NOT_READY;
    store(nodes.get(0), BUILD, "a", "1", true);
    store(nodes.get(1), BUILD, "b", "2", true);
    store(nodes.get(1), BUILD, "a", "1", true);
    client(nodes);
    eventually(() -> recorder.booted);

    nodes.get(1).fault = Fault.NONE;
    nodes.get(0).fault = Fault.SILENT;
    eventually(() -> recorder.entries.size() >= 2);
    assertThat(recorder.routines()).containsExactly("a", "b");
    assertThat(recorder.entries.get(1).catalog()).isSameAs(recorder.entries.get(0).catalog());
    assertThat(recorder.entries.get(1).parts()).isEqualTo(recorder.entries.get(0).parts());
  }

  @Test
  void start_oneNodeIsSlow_takesTheRestFromAnother() throws Exception {
    List<FakeNode> nodes = cluster(2);
    Random random = new Random(1);
    for (int i = 0; i < 40; i++) {
      String code = new BigInteger(8 * 4_096, random).toString(32);
      for (FakeNode node : nodes) {
        store(node, BUILD, "r" + i, code, true);
      }
    }
    nodes.get(0).throttleMs = 100;
    nodes.get(1).fault = Fault.NOT_READY;
    client(nodes);
    eventually(() -> !recorder.entries.isEmpty());
    nodes.get(1).fault = Fault.NONE;

    eventually(() -> recorder.booted);
    assertThat(recorder.entries).hasSize(40);
    assertThat(nodes.get(1).requests(Request.Follow.class))
        .as("a request for the middle of the pack")
        .anyMatch(asked -> asked.cursor().chain() != 0 && asked.cursor().position().length == 0);
  }

  @Test
  void follow_receiverThrows_saysSoOnceAndCarriesOn() throws Exception {
    List<String> warnings = new CopyOnWriteArrayList<>();
    List<FakeNode> nodes = cluster(1, "a", "b");
    Receiver faulty =
        new Receiver() {
          @Override
          public void received(List<Received> entries) {
            recorder.received(entries);
            throw new AssertionError("a bug in the receiver");
          }

          @Override
          public void warn(String message) {
            warnings.add(message);
          }
        };
    CacheClient client = client(addresses(nodes), key, faulty);
    store(nodes.get(0), BUILD, "c", "late", true);

    eventually(() -> client.counters().failures() == 3);
    assertThat(recorder.routines()).containsExactly("a", "b", "c");
    assertThat(warnings).singleElement().asString().contains("a bug in the receiver", "FollowTest");
  }

  @Test
  void follow_claimsPastTheBudget_areLeftAndCanBeHadByAsking() throws Exception {
    FakeNode node = cluster(1).get(0);
    for (int i = 0; i < 100; i++) {
      store(node, BUILD, "r" + i, "code", List.of(bytes(i + "x".repeat(1_000))), true);
    }
    CacheClient.Config config = new CacheClient.Config(List.of(node.address()), key, BUILD, "");
    CacheClient client = closing(new CacheClient(recorder, new Resolver(), 40_000).follow(config));
    eventually(() -> recorder.booted);
    assertThat(client.catalog().heldBytes()).isBetween(25_000L, 30_000L);
    assertThat(client.counters().left()).isEqualTo(100 - recorder.entries.size());

    client.requestVariants("r99");
    eventually(() -> recorder.routines().contains("r99"));
  }

  @Test
  void forget_variantThatWasDelivered_comesAgainWhenAskedFor() throws Exception {
    CacheClient client = client(cluster(1, "a"));
    eventually(() -> recorder.booted);

    client.forget(recorder.entries.get(0).variant());
    client.requestVariants("a");
    eventually(() -> recorder.entries.size() == 2);
    assertThat(client.catalog().claimCount()).isEqualTo(2);
    assertThat(client.catalog().partCount()).isEqualTo(1);
  }

  @Test
  void follow_nodeClosesTheKeptConnection_isNoOutage() throws Exception {
    List<FakeNode> nodes = cluster(1, "a");
    client(nodes);
    eventually(() -> recorder.booted);

    nodes.get(0).dropConnections();
    store(nodes.get(0), BUILD, "b", "2", true);
    eventually(() -> recorder.entries.size() == 2);
    assertThat(recorder.reachable).containsExactly(true);
  }

  @Test
  void follow_receiverSlowerThanEveryTimeout_asksNobodyAgain() throws Exception {
    List<FakeNode> nodes = cluster(1, "a", "b");
    Semaphore proceed = new Semaphore(0);
    CacheClient client = client(addresses(nodes), key, batch -> proceed.acquireUninterruptibly());
    eventually(proceed::hasQueuedThreads);
    Thread.sleep(3_200);
    proceed.release(2);

    eventually(() -> client.counters().bootNs() > 0);
    assertThat(nodes.get(0).requests)
        .filteredOn(
            request ->
                request instanceof Request.Follow follow && follow.cursor().position().length == 0)
        .hasSize(1);
    // The second one may ask whether the build was revoked during so long a download.
    assertThat(nodes.get(0).connections).hasValueBetween(1, 2);
    assertThat(client.counters().problem()).isEmpty();
  }

  @Test
  void start_nodeServesAnotherBuild_deliversNothing() throws Exception {
    FakeNode liar = closing(new FakeNode(key, OTHER_BUILD, new Member(7, 1, 0)));
    store(liar, OTHER_BUILD, "a", "1", true);
    CacheClient client = client(List.of(liar));

    eventually(() -> client.counters().malformed() >= 2);
    assertThat(recorder.entries).isEmpty();
    assertThat(client.counters().problem()).contains("another build");
  }

  @Test
  void requestVariants_leftOutOfThePack_deliversOnlyTheNewOnes() throws Exception {
    List<FakeNode> nodes = cluster(1, "a");
    store(nodes.get(0), BUILD, "a", "odd", false);
    CacheClient client = client(nodes);
    eventually(() -> recorder.booted);

    client.requestVariants("a");
    eventually(() -> recorder.entries.size() >= 2);
    assertThat(recorder.entries).hasSize(2);
    assertThat(recorder.entries.get(1).code().raw(3)).isEqualTo(bytes("odd"));
  }

  @Test
  void requestVariants_nodeAnswersWithAnotherBuild_deliversNothing() throws Exception {
    List<FakeNode> nodes = cluster(1);
    store(nodes.get(0), OTHER_BUILD, "a", "1", false);
    CacheClient client = client(nodes);
    eventually(() -> recorder.booted);

    client.requestVariants("a");
    eventually(() -> client.counters().malformed() == 1);
    assertThat(recorder.entries).isEmpty();
  }

  @Test
  void start_wrongKey_readsNothingAndSaysWhy() throws Exception {
    List<FakeNode> nodes = cluster(1, "a");
    CacheClient client = client(addresses(nodes), FleetKey.generate(), recorder);

    eventually(() -> !recorder.reachable.isEmpty());
    assertThat(client.counters().problem()).contains("another fleet key");
    assertThat(recorder.entries).isEmpty();
    assertThat(nodes.get(0).requests).isEmpty();
  }

  @Test
  void start_nodeKnowsOnlyTheSecondKey_fallsBackToIt() throws Exception {
    client(addresses(cluster(1, "a")), FleetKey.generate().and(key), recorder);

    eventually(() -> recorder.booted);
    assertThat(recorder.reachable).containsExactly(true);
  }

  @Test
  void start_nameLookupHangs_holdsOneThreadAndUsesTheOtherNode() throws Exception {
    FakeNode node = cluster(3, "a").get(0);
    node.fault = Fault.NOT_READY;
    HangingResolver resolver = new HangingResolver();
    start(List.of(new Address("hangs.invalid", 1), node.address()), resolver);
    eventually(() -> !recorder.reachable.isEmpty());

    node.fault = Fault.NONE;
    eventually(() -> recorder.booted);
    assertThat(resolver.hanging).hasValue(1);
    resolver.lookupsEnd.release(10);
  }

  @Test
  void submit_lookupOfAnEarlierLinkHangs_failsInTimeWithoutAnother() throws Exception {
    HangingResolver resolver = new HangingResolver();
    List<Address> addresses = List.of(new Address("hangs.invalid", 1));
    Network network = new Network(addresses, key, Approach.ANY, resolver, new Meters(), 100);
    var events = new LinkedBlockingQueue<Call>();
    Link first = network.newLinks().get(0);
    first.submit(new Call(first, Request.Members.ask(), Clock.after(50), 100, events));
    eventually(() -> resolver.hanging.get() == 1);

    Link renewed = network.newLinks().get(0);
    Call call = new Call(renewed, Request.Members.ask(), Clock.after(50), 100, events);
    renewed.submit(call);

    eventually(() -> call.finished() || resolver.hanging.get() > 1);
    assertThat(resolver.hanging).hasValue(1);
    assertThat(call.problem()).endsWith("the name lookup hangs");
    network.close();
    resolver.lookupsEnd.release(10);
  }

  private static final class HangingResolver extends Resolver {
    final Semaphore lookupsEnd = new Semaphore(0);
    final AtomicInteger hanging = new AtomicInteger();

    @Override
    List<String> resolve(String host, List<String> failed) throws IOException {
      if (host.endsWith(".invalid")) {
        hanging.incrementAndGet();
        lookupsEnd.acquireUninterruptibly();
        throw new UnknownHostException(host);
      }
      return super.resolve(host, failed);
    }
  }

  @Test
  void start_nameResolvesOnlyLater_recovers() throws Exception {
    FakeNode node = cluster(1, "a").get(0);
    CacheClient client =
        start(
            List.of(new Address("later.invalid", node.address().port())),
            new Resolver() {
              @Override
              List<String> resolve(String host, List<String> failed) throws IOException {
                if (recorder.reachable.isEmpty()) {
                  throw new UnknownHostException(host);
                }
                return List.of("127.0.0.1");
              }
            });

    eventually(() -> recorder.booted);
    assertThat(recorder.reachable).containsExactly(false, true);
    assertThat(client.counters().problem()).contains("does not resolve");
  }

  @Test
  void start_nameGivesADeadAndALiveAddressInTurn_reachesTheNodeAtOnce() throws Exception {
    FakeNode node = cluster(1, "a").get(0);
    List<String> literals = new ArrayList<>(List.of("127.0.0.1", "127.0.0.2"));
    start(
        List.of(new Address("two.invalid", node.address().port())),
        new Resolver() {
          @Override
          synchronized List<String> resolve(String host, List<String> failed) {
            Collections.rotate(literals, 1);
            return List.copyOf(literals);
          }
        });

    eventually(() -> recorder.booted);
    assertThat(recorder.reachable).containsExactly(true);
  }

  @Test
  void threads_interrupted_goOn() throws Exception {
    FakeNode node = cluster(1).get(0);
    CacheClient client = client(List.of(node));
    eventually(() -> recorder.booted);
    node.onRequest = this::interruptClientOnce;

    store(node, BUILD, "asked for", "1", false);
    client.requestVariants("asked for");
    client.publish("mine", 1, bytes("2"), PARTS);
    eventually(() -> recorder.routines().contains("asked for"));
    assertThat(client.save(PATIENCE_MS)).isEmpty();

    store(node, BUILD, "later", "3", true);
    eventually(() -> recorder.routines().contains("later"));
  }

  @Test
  void threads_meetAFullHeapInALookup_countItAndGoOn() throws Exception {
    FakeNode node = cluster(1, "a").get(0);
    AtomicBoolean isFull = new AtomicBoolean(true);
    CacheClient client =
        start(
            List.of(node.address()),
            new Resolver() {
              @Override
              List<String> resolve(String host, List<String> failed) {
                if (isFull.get()) {
                  throw new OutOfMemoryError();
                }
                return List.of(host);
              }
            });
    eventually(() -> recorder.reachable.contains(false));
    assertThat(client.counters().failures()).isPositive();

    isFull.set(false);
    eventually(() -> recorder.booted);
  }

  private void interruptClientOnce(Request request) {
    if (interruptedAt.add(request.getClass())) {
      Thread.getAllStackTraces().keySet().stream()
          .filter(
              thread -> thread.getName().matches("fleetwarm-(follower|publisher|variants|link)"))
          .forEach(Thread::interrupt);
    }
  }

  private CacheClient start(List<Address> addresses, Resolver resolver) {
    CacheClient.Config config = new CacheClient.Config(addresses, key, BUILD, "");
    return closing(
        new CacheClient(recorder, resolver, SharedState.standardBudget()).follow(config));
  }
}
