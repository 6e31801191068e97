package fleetwarm.examples.rules;

import static fleetwarm.examples.Cluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.claims.Claim;
import fleetwarm.claims.ClaimSet;
import fleetwarm.claims.ClaimSource;
import fleetwarm.claims.ClaimTree;
import fleetwarm.claims.Ledger;
import fleetwarm.claims.Listener;
import fleetwarm.claims.Ticket;
import fleetwarm.claims.Verdict;
import fleetwarm.client.Address;
import fleetwarm.client.CacheClient;
import fleetwarm.client.Publication;
import fleetwarm.codec.ByteReader;
import fleetwarm.examples.Cluster;
import fleetwarm.protocol.Catalog;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Received;
import fleetwarm.sharing.Candidate;
import fleetwarm.sharing.ClientTransport;
import fleetwarm.sharing.Grade;
import fleetwarm.sharing.Installer;
import fleetwarm.sharing.KeyedCache;
import fleetwarm.sharing.Observer;
import fleetwarm.sharing.Sharing;
import fleetwarm.sharing.Slot;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The ways to embed the cache other than the engine's, against real nodes. */
class EmbeddingTest {
  private static Cluster cluster;
  private static Path keyFile;

  private record CatalogSource(Catalog catalog) implements ClaimSource {
    @Override
    public int[] part(int index) {
      return catalog.part(index);
    }

    @Override
    public ByteReader claim(int index) {
      return catalog.claim(index);
    }
  }

  /** An instance that has its boot pack, and installs whatever comes for one routine. */
  private static final class Reader implements Installer<Settings> {
    final Sharing<Settings> sharing;
    final Slot<Settings> slot;

    Reader(CacheClient.Config config) throws InterruptedException {
      sharing =
          Sharing.start(
              new Ledger<>(new Settings(), SettingClaim::read),
              new Observer<>() {},
              new Sharing.Wiring(new ClientTransport(() -> config, System.err), () -> {}),
              System.nanoTime());
      slot = sharing.want("routine", this);
      await("the pack is in", () -> received() > 0 && !sharing.awaitsPack());
    }

    int received() {
      while (sharing.work(System.nanoTime())) {}
      Map<String, Number> statistics = new HashMap<>();
      sharing.addStatistics(statistics);
      return statistics.get("entries_received").intValue();
    }

    @Override
    public Outcome install(Candidate<Settings> candidate) {
      return Outcome.INSTALLED;
    }

    @Override
    public void discard() {}
  }

  @BeforeAll
  static void startCluster(@TempDir Path folder) throws Exception {
    cluster = new Cluster(folder);
    keyFile = folder.resolve("fleet.key");
    cluster.awaitReady();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void keyedCache_secondProcess_getsWhatTheFirstCompiled() throws Exception {
    try (KeyedCache<String> first = keyed()) {
      assertThat(first.get("select 1", () -> "first".getBytes(StandardCharsets.UTF_8)))
          .isEqualTo("first");
      assertThat(first.save(60_000)).isEmpty();
    }

    try (KeyedCache<String> second = keyed()) {
      await("the entry is here", () -> second.statistics().get("entries_received").intValue() > 0);
      assertThat(second.get("select 1", () -> "second".getBytes(StandardCharsets.UTF_8)))
          .isEqualTo("first");
    }
  }

  @Test
  void sharing_reportsTrimThePack_andWhatItLeavesOutCanBeAskedFor() throws Exception {
    try (CacheClient publisher = CacheClient.startWithoutReceiving(config("variants"))) {
      // Readers take the second. A pack would keep a later variant that none has tried.
      publisher.publish("routine", 1, new byte[] {Grade.FULL, 2}, List.of());
      assertThat(publisher.save(60_000)).isEmpty();
      publisher.publish("routine", 1, new byte[] {Grade.FULL, 1}, List.of());
      assertThat(publisher.save(60_000)).isEmpty();
    }
    Reader reader = new Reader(config("variants"));
    assertThat(reader.received()).isEqualTo(2);
    for (int starts = 0; reader.received() == 2 && starts < 100; starts++) {
      reader.sharing.close();
      Thread.sleep(100);
      reader = new Reader(config("variants"));
    }
    assertThat(reader.received()).as("the variant that all could install").isOne();

    reader.slot.lose(Slot.Loss.FOR_GOOD);
    reader.slot.turnWhenHot(System.nanoTime());

    Reader asking = reader;
    await("the other variant is in", () -> asking.received() == 2 && asking.slot.fill());
    reader.sharing.close();
  }

  /** Every call that the manual of release 0.1.0 showed, with no help from {@code sharing}. */
  @Test
  void ledgerAndClientAlone_asFirstDocumented_stillWork() throws Exception {
    Settings settings = new Settings();
    settings.feature("fast").set(true);
    List<String> heard = new ArrayList<>();
    Listener listener =
        new Listener() {
          @Override
          public void holds() {
            heard.add("holds");
          }

          @Override
          public void broken() {
            heard.add("broken");
          }
        };
    Ledger<Settings> ledger = new Ledger<>(settings, SettingClaim::read);
    ClaimTree<Settings> recorder = new ClaimTree<>();
    recorder.enter();
    recorder.add(new SettingClaim.FeatureIs("fast", true));
    recorder.exit();
    ClaimSet<Settings> claims = recorder.seal();
    ledger.submit(claims, listener).release();
    CacheClient publisher = CacheClient.start(config("first"), entries -> {});
    Publication publication = publisher.publish("routine", 1, new byte[] {7}, claims.parts());
    await("it is saved", () -> publication.state() == Publication.State.SAVED);
    publisher.close();

    Queue<Received> arrivals = new ConcurrentLinkedQueue<>();
    CacheClient cache = CacheClient.start(config("first"), arrivals::addAll);
    await("it arrives", () -> !arrivals.isEmpty());
    Received entry = arrivals.remove();
    Map<Catalog, Ledger.Table> tables = new HashMap<>();
    Ledger.Table table =
        tables.computeIfAbsent(entry.catalog(), c -> ledger.open(new CatalogSource(c)));
    Ticket<Settings> ticket = ledger.submit(table, entry.parts(), listener);
    cache.report(entry, true);
    cache.requestVariants(entry.routine());
    assertThat(ticket.verdict()).isEqualTo(Verdict.HOLDS);
    assertThat(entry.code().u8()).isEqualTo(7);

    settings.feature("fast").set(false);
    Claim<Settings> blocker = ticket.blocker();
    assertThat(heard).containsExactly("broken");
    assertThat(ticket.broken()).containsExactly(blocker);
    assertThat(ticket.malformed()).isFalse();
    assertThat(ledger.cpuNanos()).isPositive();
    assertThat(cache.counters().problem()).isNotNull();
    cache.close();
  }

  private static KeyedCache<String> keyed() throws Exception {
    return new KeyedCache<>(config("keyed"), bytes -> new String(bytes, StandardCharsets.UTF_8));
  }

  private static CacheClient.Config config(String build) throws Exception {
    String nodes =
        cluster.addresses.stream().map(Address::toString).collect(Collectors.joining(","));
    return new CacheClient.Config(
        Address.parseList(nodes),
        FleetKey.read(FleetKey.locate(keyFile.toString())),
        Hash.of(build.getBytes(StandardCharsets.UTF_8)),
        "");
  }
}
