package fleetwarm.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.protocol.Chunk;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Label;
import fleetwarm.protocol.Member;
import fleetwarm.protocol.PartChunk;
import fleetwarm.protocol.Received;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;

/** Fake nodes and real clients that are closed after each test. */
abstract class Fixture {
  static final Hash BUILD = Hash.of(new byte[] {1});
  static final Hash OTHER_BUILD = Hash.of(new byte[] {2});
  static final int PATIENCE_MS = 20_000;
  static final List<List<byte[]>> PARTS = List.of(List.of(bytes("claim a"), bytes("claim b")));

  /** Remembers what a client hands over. */
  static final class Recorder implements Receiver {
    final List<Received> entries = new CopyOnWriteArrayList<>();
    final List<Boolean> reachable = new CopyOnWriteArrayList<>();
    final List<String> warnings = new CopyOnWriteArrayList<>();
    volatile boolean booted;

    @Override
    public void received(List<Received> batch) {
      entries.addAll(batch);
    }

    @Override
    public void booted() {
      booted = true;
    }

    @Override
    public void reachable(boolean now) {
      reachable.add(now);
    }

    @Override
    public void warn(String message) {
      warnings.add(message);
    }

    List<String> routines() {
      return entries.stream().map(Received::routine).toList();
    }
  }

  final FleetKey key = FleetKey.generate();
  final Recorder recorder = new Recorder();
  private final List<AutoCloseable> open = new ArrayList<>();

  @AfterEach
  void closeAll() throws Exception {
    for (AutoCloseable resource : open) {
      resource.close();
    }
  }

  <T extends AutoCloseable> T closing(T resource) {
    open.add(resource);
    return resource;
  }

  /** A cluster whose nodes all hold one entry for each routine. */
  List<FakeNode> cluster(int size, String... routines) throws IOException {
    List<FakeNode> nodes = new ArrayList<>();
    for (int index = 0; index < size; index++) {
      FakeNode node = closing(new FakeNode(key, BUILD, new Member(7, size, index)));
      for (String routine : routines) {
        store(node, BUILD, routine, "code of " + routine, true);
      }
      nodes.add(node);
    }
    nodes.forEach(node -> node.peers = addresses(nodes));
    return nodes;
  }

  CacheClient client(List<FakeNode> nodes) {
    return client(addresses(nodes), key, recorder);
  }

  CacheClient client(List<Address> addresses, FleetKey clientKey, Receiver receiver) {
    return closing(
        CacheClient.start(new CacheClient.Config(addresses, clientKey, BUILD, "mix"), receiver));
  }

  static List<Address> addresses(List<FakeNode> nodes) {
    return nodes.stream().map(FakeNode::address).toList();
  }

  static Entry store(FakeNode node, Hash build, String routine, String code, boolean inPack) {
    return store(node, build, routine, code, PARTS.get(0), inPack);
  }

  static Entry store(
      FakeNode node, Hash build, String routine, String code, List<byte[]> claims, boolean inPack) {
    Chunk codeChunk = Chunk.of(bytes(code));
    Chunk part = Chunk.of(PartChunk.encode(claims));
    Entry entry =
        Entry.of(new Label(build, routine, "mix", 1, 99), codeChunk.hash(), List.of(part.hash()));
    node.store(entry, List.of(codeChunk, part), inPack);
    return entry;
  }

  static void eventually(BooleanSupplier condition) throws InterruptedException {
    long deadlineNs = Clock.after(PATIENCE_MS);
    while (!condition.getAsBoolean()) {
      assertThat(Clock.msUntil(deadlineNs)).as("time left for the condition").isPositive();
      Thread.sleep(5);
    }
  }

  static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }
}
