package fleetwarm.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.client.Address;
import fleetwarm.client.Approach;
import fleetwarm.client.CacheClient;
import fleetwarm.client.Publication;
import fleetwarm.client.Receiver;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Received;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;

/** A real client that remembers what it receives. */
public final class TestInstance implements Receiver, AutoCloseable {
  public static final Hash BUILD = Hash.of(new byte[] {1});
  public static final Hash OTHER_BUILD = Hash.of(new byte[] {2});

  public final List<Received> received = new CopyOnWriteArrayList<>();
  public final CacheClient client;
  public volatile boolean isRevoked;
  private volatile boolean booted;

  /** It talks to these nodes, and to no others. */
  public TestInstance(List<Address> nodes, FleetKey key, Hash build, String cohort) {
    this(new CacheClient.Config(nodes, key, build, cohort).through(Approach.FIXED));
  }

  public TestInstance(CacheClient.Config config) {
    client = CacheClient.start(config, this);
  }

  public TestInstance(LocalCluster cluster) {
    this(cluster.addresses(), cluster.key, BUILD, "");
  }

  /** Saves one entry for each of some routines, named by the prefix and a number from 0. */
  public static List<Entry> seed(LocalCluster cluster, String prefix, int count) throws Exception {
    try (TestInstance canary = new TestInstance(cluster)) {
      return canary.save(prefix, count);
    }
  }

  public List<Entry> save(String prefix, int count) throws InterruptedException {
    List<Publication> publications =
        IntStream.range(0, count).mapToObj(i -> publish(prefix + i, i, prefix + i)).toList();
    List<Entry> entries = new ArrayList<>();
    for (Publication publication : publications) {
      assertThat(publication.await(30_000)).isEqualTo(Publication.State.SAVED);
      entries.add(publication.entry());
    }
    return entries;
  }

  public Publication publish(String routine, long hotness, String code) {
    List<byte[]> shared = List.of("shared claim".getBytes(UTF_8));
    List<byte[]> own = List.of(("claim of " + code).getBytes(UTF_8));
    return client.publish(routine, hotness, code.getBytes(UTF_8), List.of(shared, own));
  }

  public TestInstance awaitBoot() throws Exception {
    LocalCluster.await("the pack", () -> booted);
    return this;
  }

  public void awaitRoutine(String routine) throws Exception {
    LocalCluster.await(routine + " to arrive", () -> routines().contains(routine));
  }

  public List<String> routines() {
    return received.stream().map(Received::routine).toList();
  }

  public static String codeOf(Received entry) {
    return new String(entry.code().raw(entry.code().remaining()), UTF_8);
  }

  @Override
  public void received(List<Received> entries) {
    received.addAll(entries);
  }

  @Override
  public void booted() {
    booted = true;
  }

  @Override
  public void revoked() {
    isRevoked = true;
  }

  @Override
  public void close() {
    client.close();
  }
}
