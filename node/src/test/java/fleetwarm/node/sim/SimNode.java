package fleetwarm.node.sim;

import fleetwarm.node.replica.Host;
import fleetwarm.node.replica.Members;
import fleetwarm.node.replica.Network;
import fleetwarm.node.replica.Policy;
import fleetwarm.node.replica.Quotas;
import fleetwarm.node.replica.Replica;
import fleetwarm.node.replica.Standing;
import fleetwarm.node.store.Shelf;
import fleetwarm.node.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A machine: a disk, a clock that is off, and a process that can die or be paused. */
final class SimNode {
  final int index;
  final SimDisk disk;

  /** Null while the process is down. */
  Replica replica;

  Store store;

  /** Whether its disk was wiped or put back since it was last ready. Only the checks know this. */
  boolean lostData;

  private final World world;
  private final Members members;
  private final Network network;
  private final Consumer<SimNode> onReady;
  private final List<Runnable> postponed = new ArrayList<>();
  private int life;
  private boolean paused;
  private boolean wasReady;

  SimNode(World world, Members members, Network network, Consumer<SimNode> onReady) {
    this.world = world;
    this.members = members;
    this.network = network;
    this.onReady = onReady;
    index = members.self();
    disk = new SimDisk(world, this);
  }

  void start() {
    if (replica != null) {
      return;
    }
    trace("starts");
    long origin = world.random.nextLong(-1L << 40, 1L << 40);
    double rate = world.random.nextDouble(0.8, 1.2);
    Host host =
        new Host(() -> origin + (long) (world.nowMs() * rate), network, world.random, this::trace);
    Policy policy =
        world.bug == Bug.COUNT_ACKNOWLEDGEMENT_FROM_BEFORE_WIPE
            ? new Policy(0, false)
            : Policy.standard(false);
    store = new Store(disk);
    replica = new Replica(members, store, host, policy, Quotas.STANDARD);
    after(0, this::tick);
  }

  private void tick() {
    replica.tick();
    after(Replica.TICK_MS, this::tick);
  }

  void losePower() {
    trace("loses power");
    life++;
    replica = null;
    paused = false;
    wasReady = false;
    postponed.clear();
    disk.losePower();
  }

  void pause() {
    trace("is paused");
    paused = replica != null;
  }

  void resume() {
    if (paused) {
      trace("is resumed");
      paused = false;
      // What piled up comes in any order: timers, the disk and sockets have their own threads.
      postponed.forEach(action -> after(world.random.nextInt(3), action));
      postponed.clear();
    }
  }

  /** Runs an action in the present process, unless that has died by then. */
  void after(long delayMs, Runnable action) {
    int born = life;
    world.after(
        delayMs,
        () -> {
          if (born == life) {
            run(action);
          }
        });
  }

  /** Runs an action in whatever process is up now. */
  void run(Runnable action) {
    if (paused) {
      postponed.add(action);
    } else if (replica != null) {
      action.run();
      noteStanding();
    }
  }

  private void noteStanding() {
    boolean ready = isReady();
    if (ready && !wasReady) {
      trace("is ready");
      lostData = false;
      onReady.accept(this);
    }
    wasReady = ready;
  }

  boolean isReady() {
    return replica != null && replica.standing() == Standing.READY;
  }

  int life() {
    return life;
  }

  /** What the disk holds, whether or not the process is up. */
  Shelf inspect() {
    return new Store(disk).shelf();
  }

  void trace(String what) {
    world.trace("node " + index + " " + what);
  }
}
