package fleetwarm.lab.herd;

import fleetwarm.lab.measure.Cores;
import fleetwarm.lab.measure.Loopback;
import fleetwarm.lab.measure.Nodes;
import fleetwarm.lab.support.LabException;
import fleetwarm.lab.support.Scratch;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** Real node processes on this machine, for a scenario to load. */
final class Stage extends SyntheticCache {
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

  /** For a node to catch up on a large store. */
  private static final int READY_MS = 900_000;

  private static final int READY_POLL_MS = 100;

  /** For the nodes to pull from each other and to build their packs. */
  static final int SETTLE_MS = 5_000;

  final Scratch scratch;
  final int serverCores;

  /** The words that put a command on the servers' cores. */
  final List<String> pin;

  final Nodes nodes;

  Stage(
      Scratch scratch, Cores cores, int nodeCount, boolean dividesCores, SyntheticBuild.Shape shape)
      throws IOException, InterruptedException {
    this(scratch, cores, start(scratch, cores, nodeCount, dividesCores), shape);
  }

  private Stage(Scratch scratch, Cores cores, Nodes nodes, SyntheticBuild.Shape shape)
      throws IOException {
    super(nodes.cache().addresses(), nodes.cache().keyFile(), shape);
    this.scratch = scratch;
    this.nodes = nodes;
    pin = cores.pinToAll();
    serverCores = cores.count();
  }

  private static Nodes start(Scratch scratch, Cores cores, int nodeCount, boolean dividesCores)
      throws IOException, InterruptedException {
    List<Cores> shares =
        dividesCores && cores.count() % nodeCount == 0
            ? cores.split(nodeCount)
            : Collections.nCopies(nodeCount, cores);
    Nodes.Wiring wiring = new Pinned(Loopback.freeAddresses(nodeCount), shares);
    return Nodes.start(scratch, wiring, scratch.folder().resolve("fleet.key"), List.of());
  }

  /** Saves routines, and waits until the nodes have their packs. */
  void seed(int buildNumber, int routines) throws InterruptedException {
    save(buildNumber, routines);
    Thread.sleep(SETTLE_MS);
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

  double peakNodeMb() {
    return IntStream.range(0, nodes.count())
        .filter(nodes::isRunning)
        .mapToDouble(nodes::peakResidentMb)
        .max()
        .orElse(Double.NaN);
  }
}
