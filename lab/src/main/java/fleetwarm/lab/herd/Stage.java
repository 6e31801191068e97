package fleetwarm.lab.herd;

import fleetwarm.client.Address;
import fleetwarm.client.CacheClient;
import fleetwarm.client.Counters;
import fleetwarm.client.Publication;
import fleetwarm.client.Receiver;
import fleetwarm.client.admin.CacheAdmin;
import fleetwarm.codec.ByteWriter;
import fleetwarm.lab.measure.Cores;
import fleetwarm.lab.measure.Loopback;
import fleetwarm.lab.measure.Nodes;
import fleetwarm.lab.support.LabException;
import fleetwarm.lab.support.Scratch;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.NodeStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Real node processes, and what a scenario needs to load them. */
final class Stage {
  interface Action {
    void run() throws InterruptedException;
  }

  private record Pinned(List<String> addresses, List<Cores> cores) implements Nodes.Wiring {
    @Override
    public void connect(int node, ProcessBuilder process) throws IOException {
      Nodes.Wiring.super.connect(node, process);
      process.command().addAll(0, cores.get(node).pinToAll());
    }
  }

  static final int PATIENCE_MS = 120_000;

  /** For a node to catch up on a large store. */
  private static final int READY_MS = 900_000;

  private static final int READY_POLL_MS = 100;

  /** A client refuses publishes once far more are queued. */
  private static final int MOST_QUEUED = 4_096;

  /** For the nodes to pull from each other and to build their packs. */
  static final int SETTLE_MS = 5_000;

  final Scratch scratch;
  final int serverCores;

  /** The words that put a command on the servers' cores. */
  final List<String> pin;

  final Nodes nodes;
  final List<Address> addresses;
  final FleetKey key;
  final SyntheticBuild build;

  Stage(
      Scratch scratch, Cores cores, int nodeCount, boolean dividesCores, SyntheticBuild.Shape shape)
      throws IOException, InterruptedException {
    build = new SyntheticBuild(shape);
    this.scratch = scratch;
    pin = cores.pinToAll();
    serverCores = cores.count();
    List<Cores> shares =
        dividesCores && serverCores % nodeCount == 0
            ? cores.split(nodeCount)
            : Collections.nCopies(nodeCount, cores);
    Nodes.Wiring wiring = new Pinned(Loopback.freeAddresses(nodeCount), shares);
    nodes = Nodes.start(scratch, wiring, scratch.folder().resolve("fleet.key"), List.of());
    addresses = Address.parseList(nodes.cache().addresses());
    key = FleetKey.read(nodes.cache().keyFile());
  }

  /** A fingerprint for each number. */
  static Hash fingerprint(int build) {
    return Hash.of(new ByteWriter().unsigned(build).toByteArray());
  }

  CacheClient.Config config(int buildNumber) {
    return new CacheClient.Config(addresses, key, fingerprint(buildNumber), "");
  }

  Publication publish(CacheClient client, int routine, long hotness) {
    return client.publish(
        SyntheticBuild.name(routine), hotness, build.code(routine), build.parts(routine));
  }

  /** Saves routines, and waits until the nodes have their packs. */
  void seed(int buildNumber, int routines) throws InterruptedException {
    save(buildNumber, routines);
    Thread.sleep(SETTLE_MS);
  }

  /** Saves the first routines of a build, as a canary does. */
  void save(int buildNumber, int routines) throws InterruptedException {
    try (CacheClient canary = CacheClient.startWithoutReceiving(config(buildNumber))) {
      Queue<Publication> queued = new ArrayDeque<>();
      for (int routine = 0; routine < routines; routine++) {
        queued.add(publish(canary, routine, routines - routine));
        while (queued.size() > (routine == routines - 1 ? 0 : MOST_QUEUED)) {
          requireSaved(queued.remove(), canary);
        }
      }
    }
  }

  /** Starts a real client, and fails unless its pack has so many routines. */
  static Counters boot(CacheClient.Config config, int routines) throws InterruptedException {
    CountDownLatch whole = new CountDownLatch(1);
    BitSet got = new BitSet();
    Receiver receiver =
        batch -> {
          batch.forEach(entry -> got.set(SyntheticBuild.number(entry.routine())));
          if (got.nextClearBit(0) >= routines) {
            whole.countDown();
          }
        };
    try (CacheClient client = CacheClient.start(config, receiver)) {
      if (!whole.await(PATIENCE_MS, TimeUnit.MILLISECONDS)) {
        throw new LabException("a pack did not come whole: " + client.counters().problem());
      }
      return client.counters();
    }
  }

  CacheAdmin admin() {
    return new CacheAdmin(addresses, key, Duration.ofMillis(PATIENCE_MS));
  }

  long storedBytes() throws InterruptedException {
    try (CacheAdmin admin = admin()) {
      return admin.status().stream()
          .map(CacheAdmin.NodeAnswer::status)
          .filter(Objects::nonNull)
          .mapToLong(NodeStatus::diskBytes)
          .max()
          .orElse(0);
    }
  }

  /** Returns once all nodes are ready. */
  void startDeadNodes() throws IOException, InterruptedException {
    for (int node = 0; node < nodes.count(); node++) {
      nodes.startIfDead(node);
    }
    long deadlineMs = System.currentTimeMillis() + READY_MS;
    for (int node = 0; node < nodes.count(); node++) {
      while (!Loopback.isReady(addresses.get(node).toString())) {
        if (!nodes.isRunning(node) || System.currentTimeMillis() > deadlineMs) {
          throw new LabException("node " + node + " has not become ready");
        }
        Thread.sleep(READY_POLL_MS);
      }
    }
  }

  static void requireSaved(Publication publication, CacheClient client)
      throws InterruptedException {
    Publication.State state = publication.await(PATIENCE_MS);
    if (state != Publication.State.SAVED) {
      throw new LabException("a publish is " + state + ": " + client.counters().problem());
    }
  }

  double peakNodeMb() {
    return IntStream.range(0, nodes.count())
        .filter(nodes::isRunning)
        .mapToDouble(nodes::peakResidentMb)
        .max()
        .orElse(Double.NaN);
  }
}
