package fleetwarm.node.sim;

import fleetwarm.node.disk.Waits;
import fleetwarm.node.replica.Quotas;
import fleetwarm.node.replica.Replica;
import fleetwarm.node.serve.Budgets;
import fleetwarm.node.serve.ReplicaThread;
import fleetwarm.node.serve.Resources;
import fleetwarm.node.serve.Service;
import fleetwarm.node.serve.ServingContext;
import fleetwarm.node.serve.Spool;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Sealer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.slf4j.helpers.NOPLogger;

/** The real service of one process. Its threads are tasks in simulated time; its files are real. */
final class SimService implements AutoCloseable {
  /** What all services of a schedule are given. */
  record Setup(World world, Sealer sealer, Budgets budgets, Path folder) {}

  final SimNode node;
  final Service service;

  /** What each turn of a channel takes on top, as if compressing were slow. */
  long extraTurnMs;

  private final int life;
  private final Spool spool;

  SimService(Setup setup, SimNode node) {
    this.node = node;
    life = node.life();
    World world = setup.world();
    Replica replica = node.replica;
    Path folder = folderOf(setup.folder(), node);
    folder.toFile().mkdirs();
    spool =
        new Spool(folder, Quotas.STANDARD, 4_096, node.disk::freeBytes, world::nowMs, new Waits());
    ServingContext context =
        new ServingContext(
            node.store.shelf(),
            setup.sealer(),
            new ReplicaThread(oneThread(world), replica, node.store),
            task -> node.after(extraTurnMs + world.skewed(20), task),
            task -> node.after(extraTurnMs + world.skewed(20), task),
            task -> node.after(world.skewed(80), task),
            new Resources(Quotas.STANDARD, setup.budgets(), spool),
            world::nowMs,
            NOPLogger.NOP_LOGGER);
    service = new Service(context, replica::standing, () -> Instant.ofEpochMilli(world.nowMs()));
    node.after(0, this::beat);
    node.after(0, this::tendPacks);
  }

  /** It outlasts a wipe of the node's store, as a folder of packs may. */
  static Path folderOf(Path all, SimNode node) {
    return all.resolve(node.machineId.toString());
  }

  private void tendPacks() {
    service.tendPacks();
    node.after(1_000, this::tendPacks);
  }

  private Executor oneThread(World world) {
    Queue<Runnable> inOrder = new ArrayDeque<>();
    return task -> {
      inOrder.add(task);
      node.after(world.skewed(5), () -> inOrder.remove().run());
    };
  }

  private void beat() {
    service.beat();
    node.after(Service.BEAT_MS, this::beat);
  }

  long epochOf(Hash build) {
    return node.store.shelf().build(build).id().epoch();
  }

  boolean isAlive() {
    return node.life() == life;
  }

  @Override
  public void close() {
    try {
      spool.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
