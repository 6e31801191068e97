package fleetwarm.node.sim;

import fleetwarm.node.replica.Host;
import fleetwarm.node.replica.Members;
import fleetwarm.node.replica.Quotas;
import fleetwarm.node.replica.Replica;
import fleetwarm.node.replica.Standing;
import fleetwarm.node.store.Shelf;
import fleetwarm.node.store.Store;
import fleetwarm.protocol.Roster;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;

/** A machine: a disk, a clock that is off, and a process that can die or be paused. */
final class SimNode {
  final int index;
  final SimDisk disk;

  /** Null while the process is down. */
  Replica replica;

  Store store;

  /** Whether its disk was wiped or put back since it was last confirmed. Only checks know this. */
  boolean lostData;

  /** Whether that disk looks whole. */
  boolean hasOldDisk;

  /** The machine that had this one's name before, while it is still there. */
  SimNode twin;

  /** Whether this machine still finds that name at the earlier machine. */
  boolean hasStaleNames;

  int confirmations;

  /** The seat in which it was last confirmed. */
  Roster.Seat confirmedIn;

  /** Told of the process's members, after everything that it does. */
  Consumer<Roster> onRoster = roster -> {};

  /** Decides when a request of a peer is answered. */
  Consumer<Runnable> beforePeerRequest = Runnable::run;

  /** The {@code --peers} of its next start. */
  Members members;

  /** What its link adds to each message, and how much it carries. */
  long delayMs;

  long bytesPerSecond = Long.MAX_VALUE;

  final UUID machineId = UUID.randomUUID();
  final Set<SimNode> cannotReach = new HashSet<>();

  private final World world;

  private final SimNetwork network;
  private final Consumer<SimNode> onReady;
  private final List<Runnable> postponed = new ArrayList<>();
  private int life;
  private boolean paused;
  private boolean wasReady;

  SimNode(World world, Members members, SimNetwork network, Consumer<SimNode> onReady) {
    this.world = world;
    this.members = members;
    this.network = network;
    this.onReady = onReady;
    index = indexOf(members.selfName());
    disk = new SimDisk(world, this);
  }

  /** Names end in the machine's number, or are letters from "a" on. */
  static int indexOf(String name) {
    char last = name.charAt(name.length() - 1);
    return Character.isDigit(last) ? last - '0' : last - 'a';
  }

  /** A machine with an empty disk, which takes over this one's name. */
  SimNode successor() {
    SimNode successor = new SimNode(world, members, network, onReady);
    successor.twin = this;
    successor.onRoster = onRoster;
    successor.lostData = true;
    return successor;
  }

  void start() {
    if (replica != null) {
      return;
    }
    trace("starts");
    long origin = world.random.nextLong(-1L << 40, 1L << 40);
    double rate = world.random.nextDouble(0.8, 1.2);
    Host host =
        new Host(
            () -> origin + (long) (world.nowMs() * rate),
            network.from(this),
            world.random,
            this::trace);
    store = new Store(disk);
    replica = new Replica(members, store, host, false, Quotas.STANDARD);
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
    if (replica != null) {
      onRoster.accept(replica.roster());
    }
    if (replica == null || replica.standing() == Standing.CUT_OFF) {
      return;
    }
    boolean ready = isReady();
    if (ready && !wasReady) {
      trace("is ready");
      lostData = false;
      hasOldDisk = false;
      confirmations++;
      confirmedIn = replica.roster().seatOf(members.selfName());
      onReady.accept(this);
    }
    wasReady = ready;
  }

  boolean isReady() {
    return replica != null && replica.standing().isConfirmed();
  }

  boolean serves() {
    return replica != null && replica.standing().serves();
  }

  int life() {
    return life;
  }

  /** What the disk holds, whether or not the process is up. */
  Shelf inspect() {
    return new Store(disk).shelf();
  }

  void trace(String what) {
    world.trace("node " + index + (twin == null ? " " : "'s successor ") + what);
  }
}
