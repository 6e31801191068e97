package fleetwarm.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.EnumSource.Mode.EXCLUDE;

import fleetwarm.client.FakeNode.Fault;
import fleetwarm.client.Publication.State;
import fleetwarm.protocol.Limits;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Request;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class PublishTest extends Fixture {
  @Test
  void publish_healthyCache_reachesOthersButNotItself() throws Exception {
    List<FakeNode> nodes = cluster(1);
    CacheClient client = client(nodes);
    Recorder other = new Recorder();
    client(addresses(nodes), key, other);

    assertThat(publish(client, "mine").await(PATIENCE_MS)).isEqualTo(State.SAVED);
    store(nodes.get(0), BUILD, "theirs", "2", true);

    eventually(() -> other.entries.size() == 2 && !recorder.entries.isEmpty());
    assertThat(recorder.routines()).containsExactly("theirs");
    assertThat(client.counters().saved()).isEqualTo(1);
  }

  @Test
  void publish_partsThatTheNodeHas_areNotSent() throws Exception {
    List<FakeNode> nodes = cluster(1);
    CacheClient client = client(nodes);
    publish(client, "a").await(PATIENCE_MS);
    publish(client, "b").await(PATIENCE_MS);

    assertThat(nodes.get(0).requests(Request.Publish.class))
        .extracting(request -> request.chunks().size())
        .containsExactly(1, 2, 1);
  }

  @ParameterizedTest
  @EnumSource(mode = EXCLUDE, names = "NONE")
  void publish_minorityFaulty_isSaved(Fault fault) throws Exception {
    List<FakeNode> nodes = cluster(5);
    nodes.get(0).fault = fault;
    nodes.get(3).fault = fault;
    CacheClient client = client(nodes);

    for (int i = 0; i < 10; i++) {
      assertThat(publish(client, "r" + i).await(PATIENCE_MS)).isEqualTo(State.SAVED);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"HANGS_UP", "NOT_READY", "SILENT", "FLIPS_A_BIT"})
  void publish_majorityFaulty_isSavedOnlyOnceItIsBack(Fault fault) throws Exception {
    List<FakeNode> nodes = cluster(3, "knows the parts");
    nodes.get(0).fault = fault;
    nodes.get(1).fault = fault;
    Publication publication = publish(client(nodes), "a");
    eventually(() -> nodes.get(2).requests(Request.Publish.class).size() >= 2);
    assertThat(publication.state()).isEqualTo(State.QUEUED);

    nodes.get(1).fault = Fault.NONE;
    assertThat(publication.await(PATIENCE_MS)).isEqualTo(State.SAVED);
  }

  @Test
  void publish_nodeNeverReadsALargeRequest_isSavedOnceItDoes() throws Exception {
    List<FakeNode> nodes = cluster(1);
    nodes.get(0).fault = Fault.NEVER_READS;
    List<List<byte[]>> parts = new ArrayList<>();
    Publication publication = client(nodes).publish("a", 1, new byte[Limits.CHUNK_BYTES], parts);
    eventually(() -> nodes.get(0).connections.get() >= 2);

    nodes.get(0).fault = Fault.NONE;
    assertThat(publication.await(PATIENCE_MS)).isEqualTo(State.SAVED);
  }

  @Test
  void publish_behindALargeOneThatNeverGetsThrough_isSaved() throws Exception {
    FakeNode node = cluster(1).get(0);
    node.longestBody = 100_000;
    CacheClient client = client(List.of(node));
    Publication large = client.publish("large", 1, new byte[200_000], PARTS);

    assertThat(publish(client, "small").await(PATIENCE_MS)).isEqualTo(State.SAVED);
    assertThat(large.state()).isEqualTo(State.QUEUED);

    node.longestBody = Integer.MAX_VALUE;
    assertThat(large.await(PATIENCE_MS)).isEqualTo(State.SAVED);
  }

  @Test
  void publish_oneNodeUnderTwoAddresses_countsOnce() throws Exception {
    FakeNode node = cluster(3, "knows the parts").get(0);
    node.peers = List.of();
    Publication publication = publish(client(List.of(node, node)), "a");

    eventually(() -> node.requests(Request.Publish.class).size() >= 6);
    assertThat(publication.state()).isEqualTo(State.QUEUED);
  }

  @Test
  void publish_cacheFull_saysSoOnceAndGoesAgainWhenThereIsRoom() throws Exception {
    List<FakeNode> nodes = cluster(3);
    nodes.forEach(node -> node.fault = Fault.FULL);
    CacheClient client = client(nodes);
    Publication publication = publish(client, "a");

    eventually(() -> nodes.get(0).requests(Request.Publish.class).size() >= 3);
    assertThat(publication.state()).isEqualTo(State.QUEUED);
    assertThat(client.counters().full()).isTrue();
    assertThat(client.counters().refused()).isEqualTo(1);
    assertThat(recorder.warnings).singleElement().asString().contains("the disk is full");

    nodes.forEach(node -> node.fault = Fault.NONE);
    assertThat(publication.await(PATIENCE_MS)).isEqualTo(State.SAVED);
    assertThat(client.counters().full()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void publish_addressesNameOneNodeOfThree_saysSo(int copies) throws Exception {
    FakeNode node = cluster(3).get(0);
    node.peers = List.of();
    CacheClient client = client(Collections.nCopies(copies, node));
    publish(client, "a");

    eventually(() -> node.holds(Note.Kind.MINORITY.routine()));
    assertThat(recorder.warnings).singleElement().asString().contains("only 1 of its 3 nodes");
    assertThat(client.counters().minority()).isTrue();
    assertThat(client.save(0)).contains("1 of 1 publishes are not saved", "only 1 of its 3");
  }

  @Test
  void publish_majorityDown_isNotTakenForAMinorityOfAddresses() throws Exception {
    List<FakeNode> nodes = cluster(3);
    nodes.get(0).fault = Fault.HANGS_UP;
    nodes.get(1).fault = Fault.HANGS_UP;
    publish(client(nodes), "a");

    eventually(() -> nodes.get(2).requests(Request.Publish.class).size() >= 4);
    assertThat(recorder.warnings).isEmpty();
  }

  @Test
  void publish_answersSlowerThanTheFirstDeadline_isSaved() throws Exception {
    List<FakeNode> nodes = cluster(1, "knows the parts");
    nodes.get(0).delayMs = 2_200;

    assertThat(publish(client(nodes), "a").await(PATIENCE_MS)).isEqualTo(State.SAVED);
  }

  @Test
  void publish_held_isNotEncodedUntilItsTimeOrTheExit() throws Exception {
    CacheClient client = client(cluster(1));
    List<String> encoded = new CopyOnWriteArrayList<>();
    long laterNs = Clock.after(3_600_000);
    Publication held = client.publish("held", 1, content("held", encoded), laterNs);
    Publication moved = client.publish("moved", 1, content("moved", encoded), laterNs);
    client.publish("withdrawn", 1, content("withdrawn", encoded), laterNs).withdraw();

    moved.sendAt(System.nanoTime());
    assertThat(moved.await(PATIENCE_MS)).isEqualTo(State.SAVED);
    assertThat(encoded).containsExactly("moved");

    assertThat(client.save(PATIENCE_MS)).isEmpty();
    assertThat(held.state()).isEqualTo(State.SAVED);
    assertThat(encoded).containsExactly("moved", "held");
  }

  @Test
  void publish_contentThrows_isRefusedAndTheNextIsSaved() throws Exception {
    CacheClient client = client(cluster(1));
    Publication broken = client.publish("a", 1, content("a", List.of()), System.nanoTime());

    assertThat(publish(client, "b").await(PATIENCE_MS)).isEqualTo(State.SAVED);
    assertThat(broken.state()).isEqualTo(State.REFUSED);
    assertThat(recorder.warnings).singleElement().asString().contains("UnsupportedOperation");
  }

  @Test
  void publish_beforeTheConfigurationIsKnown_isSavedAfterwards() throws Exception {
    var config = new CompletableFuture<CacheClient.Config>();
    CacheClient client = closing(CacheClient.start(config::get, recorder));
    Publication early = publish(client, "a");

    config.complete(new CacheClient.Config(addresses(cluster(1)), key, BUILD, ""));
    assertThat(early.await(PATIENCE_MS)).isEqualTo(State.SAVED);
  }

  @Test
  void start_configurationFails_saysSoAndAbandonsPublishes() throws Exception {
    var config = CompletableFuture.<CacheClient.Config>failedFuture(new IOException("no key"));
    CacheClient client = closing(CacheClient.start(config::get, recorder));

    assertThat(publish(client, "a").await(PATIENCE_MS)).isEqualTo(State.ABANDONED);
    assertThat(client.save(PATIENCE_MS)).contains("no key");
    assertThat(recorder.warnings).singleElement().asString().contains("without the cache");
  }

  @Test
  void save_deadCacheAndNothingToPublish_isNoSuccess() throws Exception {
    List<FakeNode> nodes = cluster(1);
    nodes.get(0).fault = Fault.HANGS_UP;

    assertThat(client(nodes).save(100)).startsWith("the cache has not answered");
  }

  @Test
  void publish_pastALimit_isRefusedAtOnce() throws Exception {
    CacheClient client = client(cluster(1));

    assertThat(client.publish("a", 1, new byte[Limits.CHUNK_BYTES + 1], PARTS).state())
        .isEqualTo(State.REFUSED);
    assertThat(publish(client, "x".repeat(Limits.ROUTINE_CHARS + 1)).state())
        .isEqualTo(State.REFUSED);
    assertThat(client.counters().refused()).isEqualTo(2);
  }

  @Test
  void publish_cacheAway_queueIsBounded() throws Exception {
    List<FakeNode> nodes = cluster(1);
    nodes.get(0).fault = Fault.NOT_READY;
    CacheClient client = client(nodes);

    for (int i = 0; i < 100; i++) {
      byte[] code = new byte[1 << 20];
      Arrays.fill(code, (byte) i);
      client.publish("r" + i, 1, code, PARTS);
    }
    assertThat(client.counters().queued()).isBetween(1L, 65L);
    assertThat(client.counters().refused()).isEqualTo(100 - client.counters().queued());

    nodes.get(0).fault = Fault.NONE;
    assertThat(client.save(PATIENCE_MS)).contains("dropped while the outbox was full");
  }

  @Test
  void publish_cacheAway_partsThatManyShareCountOnce() throws Exception {
    List<FakeNode> nodes = cluster(1);
    nodes.get(0).fault = Fault.NOT_READY;
    CacheClient client = client(nodes);

    for (int i = 0; i < 100; i++) {
      byte[] claim = new byte[1 << 20];
      claim[0] = (byte) (i % 20);
      client.publish("r" + i, 1, bytes("code"), List.of(List.of(claim)));
    }
    assertThat(client.counters().queued()).isEqualTo(100);
  }

  @Test
  void withdraw_whileTheCacheIsAway_isNeverStored() throws Exception {
    List<FakeNode> nodes = cluster(1);
    nodes.get(0).fault = Fault.NOT_READY;
    CacheClient client = client(nodes);
    Publication withdrawn = publish(client, "withdrawn");
    withdrawn.withdraw();
    Publication kept = publish(client, "kept");
    eventually(
        () ->
            nodes.get(0).requests(Request.Publish.class).stream()
                .anyMatch(request -> request.entries().contains(kept.entry())));

    nodes.get(0).fault = Fault.NONE;
    assertThat(kept.await(PATIENCE_MS)).isEqualTo(State.SAVED);
    Recorder other = new Recorder();
    client(addresses(nodes), key, other);
    eventually(() -> other.booted);
    assertThat(other.routines()).containsExactly("kept");
    assertThat(withdrawn.state()).isEqualTo(State.WITHDRAWN);
  }

  @Test
  void close_healthyCache_savesTheQueueAndSendsReports() throws Exception {
    List<FakeNode> nodes = cluster(1, "a");
    CacheClient client = client(nodes);
    eventually(() -> recorder.booted);
    client.report(recorder.entries.get(0), false);
    for (int i = 0; i < 50; i++) {
      publish(client, "r" + i);
    }

    client.close(PATIENCE_MS * 1_000_000L); // FlushTest has the times.

    assertThat(client.counters().saved()).isEqualTo(50);
    assertThat(nodes.get(0).requests(Request.Report.class).get(0).outcomes())
        .containsExactly(new Request.Outcome(recorder.entries.get(0).variant(), false));
  }

  @ParameterizedTest
  @EnumSource(names = {"SILENT", "TRICKLES", "NEVER_READS", "HANGS_UP", "NOT_READY"})
  void close_majorityAway_givesUpBeforeTheAttemptWould(Fault fault) throws Exception {
    List<FakeNode> nodes = cluster(3);
    nodes.get(0).fault = fault;
    nodes.get(1).fault = fault;
    CacheClient client = client(nodes);
    Publication publication = publish(client, "a");
    eventually(() -> !nodes.get(2).requests(Request.Publish.class).isEmpty());

    long attemptEndsNs = Clock.after(1_500);
    client.close();

    assertThat(Clock.msUntil(attemptEndsNs)).isPositive();
    assertThat(publication.state()).isEqualTo(State.ABANDONED);
  }

  @Test
  void close_severalBatchesAreHeld_savesThemAll() throws Exception {
    CacheClient client = client(cluster(1));
    eventually(() -> recorder.booted);
    holdFourBatches(client);

    client.close(PATIENCE_MS * 1_000_000L);

    assertThat(client.counters().saved()).isEqualTo(1_000);
  }

  /** Only the batches take time on this clock, and together far more than one allowance. */
  @Test
  void close_fastCacheThatTakesLongerForBatches_savesThemAll() throws Exception {
    List<FakeNode> nodes = cluster(1);
    AtomicLong clockNs = new AtomicLong();
    Meters meters =
        new Meters() {
          @Override
          long nowNs() {
            return clockNs.get();
          }
        };
    CacheClient client =
        closing(
                new CacheClient(
                    new SharedState(recorder, SharedState.standardBudget(), meters),
                    new Resolver()))
            .follow(new CacheClient.Config(addresses(nodes), key, BUILD, "mix"));
    eventually(() -> recorder.booted);
    for (int i = 0; i < 10; i++) {
      assertThat(publish(client, "early" + i).await(PATIENCE_MS)).isEqualTo(State.SAVED);
    }
    nodes.get(0).onRequest =
        request -> {
          for (int ms = 0; request instanceof Request.Publish && ms < 100; ms += 10) {
            clockNs.addAndGet(10_000_000);
            LockSupport.parkNanos(4_000_000); // For the closing thread to look.
          }
        };
    holdFourBatches(client);

    client.close();

    assertThat(client.counters().saved()).isEqualTo(1_010);
  }

  @Test
  void close_onAnInterruptedThread_savesTheQueueAndKeepsTheInterrupt() throws Exception {
    CacheClient client = client(cluster(1));
    eventually(() -> recorder.booted);
    holdFourBatches(client);

    Thread.currentThread().interrupt();
    client.close(PATIENCE_MS * 1_000_000L);

    assertThat(Thread.interrupted()).isTrue();
    assertThat(client.counters().saved()).isEqualTo(1_000);
  }

  @Test
  void close_cacheAway_endsEveryPublishAndWakesItsWaiter() throws Exception {
    List<FakeNode> nodes = cluster(1);
    nodes.get(0).fault = Fault.HANGS_UP;
    CacheClient client = client(nodes);
    Publication awaited = publish(client, "a");
    Publication other = publish(client, "b");
    FutureTask<State> waiting = new FutureTask<>(() -> awaited.await(Long.MAX_VALUE));
    Thread waiter = new Thread(waiting);
    waiter.start();
    eventually(() -> waiter.getState() == Thread.State.TIMED_WAITING);

    client.close();
    other.sendAt(System.nanoTime());
    other.withdraw();

    assertThat(waiting.get(PATIENCE_MS, TimeUnit.MILLISECONDS)).isEqualTo(State.ABANDONED);
    assertThat(other.state()).isEqualTo(State.ABANDONED);
    assertThat(publish(client, "c").state()).isEqualTo(State.ABANDONED);
    assertThat(client.counters().queued()).isZero();
    assertThat(client.save(0)).contains("3 publishes were abandoned");
  }

  @Test
  void close_publishIsBeingEncoded_waitsForIt() throws Exception {
    CacheClient client = client(cluster(1));
    eventually(() -> recorder.booted);
    for (int i = 0; i < 10; i++) {
      assertThat(publish(client, "early" + i).await(PATIENCE_MS)).isEqualTo(State.SAVED);
    }
    Semaphore gate = new Semaphore(0);
    Publication.Content slow =
        new Publication.Content() {
          @Override
          public byte[] code() {
            gate.acquireUninterruptibly();
            return bytes("code");
          }

          @Override
          public List<List<byte[]>> parts() {
            return PARTS;
          }
        };
    Publication publication = client.publish("last", 1, slow, System.nanoTime());
    eventually(gate::hasQueuedThreads);

    Thread closer = new Thread(client::close);
    closer.start();
    eventually(() -> !closer.isAlive() || closer.getState() == Thread.State.TIMED_WAITING);
    boolean waits = closer.isAlive();
    gate.release();
    closer.join();

    assertThat(waits).isTrue();
    assertThat(publication.state()).isNotEqualTo(State.QUEUED);
  }

  private static void holdFourBatches(CacheClient client) {
    for (int i = 0; i < 1_000; i++) {
      client.publish("r" + i, 1, content("code", new ArrayList<>()), Clock.after(PATIENCE_MS));
    }
  }

  private static Publication.Content content(String code, List<String> encoded) {
    return new Publication.Content() {
      @Override
      public byte[] code() {
        encoded.add(code);
        return bytes(code);
      }

      @Override
      public List<List<byte[]>> parts() {
        return PARTS;
      }
    };
  }

  private static Publication publish(CacheClient client, String routine) {
    return client.publish(routine, 1, bytes("code of " + routine), PARTS);
  }
}
