package fleetwarm.node.sim;

import static fleetwarm.node.sim.Promises.check;

import fleetwarm.client.admin.RetireAttempt;
import fleetwarm.node.replica.Members;
import fleetwarm.node.serve.Budgets;
import fleetwarm.node.serve.Gauges;
import fleetwarm.protocol.Sealer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One life of a cluster that serves followers under faults. Its budgets are so small that a few
 * dozen entries take many slices, lose their tables, and overflow plans and answers.
 */
final class ServingSchedule implements AutoCloseable {
  private static final long PATIENCE_MS = 30_000;
  private static final long RETIRE_STEP_MS = 200;

  /** What happened, to show that the schedules are not idle. */
  record Totals(long saved, long segments, long completeAnswers, long heartbeats, long rests) {
    Totals plus(Totals other) {
      return new Totals(
          saved + other.saved,
          segments + other.segments,
          completeAnswers + other.completeAnswers,
          heartbeats + other.heartbeats,
          rests + other.rests);
    }
  }

  final World world;
  final Sealer sealer;
  final SimCanary canary;
  final SimRevoker revoker;
  final Promises promises;
  boolean rough = true;
  boolean revokes;
  SimDriver.Bug bug = SimDriver.Bug.NONE;

  private final List<SimNode> nodes = new ArrayList<>();
  private final SimNetwork network;
  private final Faults faults;
  private final SimService.Setup setup;
  private final List<SimService> services = new ArrayList<>();
  private final List<SimDriver> followers = new ArrayList<>();

  ServingSchedule(long seed, Sealer sealer, Path folder, Consumer<String> trace) {
    this.sealer = sealer;
    world = new World(seed, Bug.NONE, trace);
    promises = new Promises(nodes);
    network = new SimNetwork(world, nodes);
    int size = world.anyOf(List.of(3, 3, 5));
    List<String> names = IntStream.range(0, size).mapToObj(i -> "node " + i).toList();
    for (int i = 0; i < size; i++) {
      nodes.add(new SimNode(world, new Members(names, i), network, promises::onReady));
    }
    faults = new Faults(world, nodes, network, promises);
    canary = new SimCanary(world, size, this::services);
    revoker = new SimRevoker(world, canary, size);
    Budgets budgets =
        new Budgets(
            200 + world.skewed(20_000),
            2_000 + world.skewed(100_000),
            2_000 + world.skewed(300_000),
            100_000 + world.skewed(1_000_000),
            50_000,
            1 + (int) world.skewed(1_000),
            1 + (int) world.skewed(100));
    setup = new SimService.Setup(world, sealer, budgets, folder);
  }

  /** Those of the processes that are up. */
  List<SimService> services() {
    services.stream().filter(service -> !service.isAlive()).forEach(SimService::close);
    services.removeIf(service -> !service.isAlive());
    for (SimNode node : network.machines()) {
      if (node.replica != null && services.stream().noneMatch(its -> its.node.equals(node))) {
        services.add(new SimService(setup, node));
      }
    }
    return List.copyOf(services);
  }

  /** Throws {@link Promises.Broken} if a promise is. */
  Totals run() {
    calm();
    storm(world.random.nextLong(3_000, 12_000), world.random.nextLong(300, 4_000));
    calm();
    rough = false;
    addFollower();
    await("a follower lacks routines", this::haveAllEverything);
    checkIdleFeed();
    await("a retirement fails", () -> retires(Long.MAX_VALUE));
    canary.isCalm = true;
    await("a step of a retirement is late", () -> retires(RETIRE_STEP_MS));
    await("a retired build still holds files or memory", () -> gauges().allMatch(this::isEmpty));
    return new Totals(
        canary.saved.size(),
        followers.stream().mapToLong(follower -> follower.segments).sum(),
        followers.stream().mapToLong(follower -> follower.instance.completeAnswers).sum(),
        followers.stream().mapToLong(follower -> follower.heartbeats).sum(),
        followers.stream().mapToLong(follower -> follower.rests).sum());
  }

  /** The same faults, while an operator revokes the build, and another retires it. */
  void runWithRevocations() {
    revokes = true;
    calm();
    world.after(world.random.nextLong(10_000), revoker::revoke);
    for (int i = 0; i < 5; i++) {
      world.after(world.random.nextLong(15_000), canary::retire);
    }
    storm(15_000, world.random.nextLong(300, 8_000));
    calm();
    rough = false;
    await("the revocation is not saved", () -> revoker.isSaved);
    await("a retirement fails", () -> retires(Long.MAX_VALUE));
    int saved = canary.saved.size();
    canary.publish();
    addFollower();
    await(
        "a follower keeps its code",
        () -> followers.stream().allMatch(one -> one.instance.hasHeardOfRevocation));
    world.runFor(1_000);
    check(canary.saved.size() == saved, () -> "code of a revoked build is saved");
  }

  private void calm() {
    faults.endAll();
    await("a node is not ready", () -> nodes.stream().allMatch(SimNode::isReady));
  }

  private void storm(long lengthMs, long meanFaultGapMs) {
    for (long atMs = 0; atMs < lengthMs; atMs += 1 + world.random.nextLong(2 * meanFaultGapMs)) {
      world.after(atMs, faults::any);
    }
    for (long atMs = 0; atMs < lengthMs; atMs += 1 + world.skewed(1_500)) {
      world.after(atMs, world.chance(0.01) ? canary::retire : canary::publish);
    }
    for (int i = 0; i < 6; i++) {
      world.after(world.random.nextLong(lengthMs), this::addFollower);
    }
    Budgets budgets = setup.budgets();
    long mostHeapBytes = budgets.allTablesBytes() + 2 * budgets.channelsBytes();
    for (long atMs = 0; atMs < lengthMs; atMs += 100) {
      world.runFor(100);
      check(gauges().allMatch(now -> now.packHeapBytes() <= mostHeapBytes), () -> "out of budget");
    }
  }

  private void addFollower() {
    List<Integer> seats = world.shuffled(nodes.stream().map(node -> node.index).toList());
    followers.add(new SimDriver(this, seats, bug));
  }

  private boolean haveAllEverything() {
    return followers.stream().allMatch(one -> one.instance.lacking(canary.saved.size()).isEmpty());
  }

  /**
   * Followers whose polls are held for long still get an entry within 2 s of its saving, also if
   * their node has just been cut off or paused.
   */
  private void checkIdleFeed() {
    world.runFor(10_000);
    SimNode victim = world.anyOf(nodes);
    if (world.chance(0.5)) {
      faults.cutOff(List.of(victim));
    } else {
      victim.pause();
    }
    int saved = canary.saved.size();
    canary.publish();
    world.runFor(200);
    if (canary.saved.size() > saved) {
      world.runFor(2_000);
      check(haveAllEverything(), () -> "an idle follower is late");
    }
    calm();
  }

  private boolean retires(long stepMs) {
    SimRetirer retirer = canary.retire();
    await("a retirement goes on", retirer::hasEnded);
    return retirer.attempt.state() == RetireAttempt.State.RETIRED
        && retirer.longestStepMs <= stepMs;
  }

  private Stream<Gauges> gauges() {
    return services().stream().map(each -> each.service.gauges());
  }

  private boolean isEmpty(Gauges now) {
    return now.packFileBytes() == 0 && now.packHeapBytes() == 0;
  }

  private void await(String otherwise, BooleanSupplier condition) {
    for (long endMs = world.nowMs() + PATIENCE_MS; !condition.getAsBoolean(); world.runFor(100)) {
      check(world.nowMs() < endMs, () -> otherwise + " long after the faults ended");
    }
  }

  @Override
  public void close() {
    services.forEach(SimService::close);
  }
}
