package fleetwarm.node.sim;

import static fleetwarm.node.sim.Promises.check;

import fleetwarm.node.replica.Members;
import fleetwarm.node.serve.Budgets;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Sealer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** Three nodes with their services, which meet only the faults that a test gives them. */
final class SimCluster implements AutoCloseable {
  private static final List<String> NAMES = List.of("a", "b", "c");

  final World world = new World(1, Bug.NONE, line -> {});
  final List<SimNode> nodes = new ArrayList<>();
  final SimNetwork network = new SimNetwork(world, nodes);
  final Path folder;

  /** For the services that start from now on. */
  Sealer sealer = new Sealer(FleetKey.generate());

  private final Budgets budgets;
  private final Map<SimNode, SimService> services = new LinkedHashMap<>();

  SimCluster(Budgets budgets, Path folder) {
    this.budgets = budgets;
    this.folder = folder;
    for (int i = 0; i < NAMES.size(); i++) {
      nodes.add(new SimNode(world, new Members(NAMES, i), network, node -> {}));
    }
    nodes.forEach(node -> start(node, 0));
    runFor(5_000);
  }

  /** The node's replica may be running already. */
  void start(SimNode node, long forMs) {
    node.start();
    services.put(node, new SimService(new SimService.Setup(world, sealer, budgets, folder), node));
    runFor(forMs);
  }

  void stop(SimNode node) {
    node.losePower();
    services.remove(node).close();
  }

  SimService serviceOf(SimNode node) {
    return services.get(node);
  }

  List<SimService> services() {
    return List.copyOf(services.values());
  }

  void runFor(long ms) {
    world.runFor(ms);
  }

  void runUntil(BooleanSupplier condition) {
    for (long endMs = world.nowMs() + 60_000; !condition.getAsBoolean(); runFor(10)) {
      check(world.nowMs() < endMs, () -> "it has not happened in a minute");
    }
  }

  @Override
  public void close() {
    services.values().forEach(SimService::close);
  }
}
