package fleetwarm.node.sim;

import static fleetwarm.node.sim.Promises.check;

import fleetwarm.client.PublishAttempt;
import fleetwarm.client.admin.RollCall;
import fleetwarm.node.replica.Members;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.Roster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One life of a cluster whose members change under load and faults. Tools compete and die, clients
 * keep old lists, and removed nodes run on.
 */
final class ChangingSchedule {
  private static final long RECOVERY_MS = 15_000;
  private static final List<String> NAMES =
      IntStream.range(0, Roster.MOST_MEMBERS).mapToObj(i -> "node " + i).toList();

  /** What happened, to show that the schedules are not idle. */
  record Totals(long generations, long saved, long retired, long reads, long losses) {
    Totals plus(Totals other) {
      return new Totals(
          generations + other.generations,
          saved + other.saved,
          retired + other.retired,
          reads + other.reads,
          losses + other.losses);
    }
  }

  private final World world;
  private final List<SimNode> nodes = new ArrayList<>();
  private final Promises promises = new Promises(nodes);
  private final List<Request.Members> recorded = new ArrayList<>();
  private final Generations generations;
  private final SimNetwork network;
  private final Faults faults;
  private final Writers writers;
  private final Readers readers;
  private List<SimNode> hiddenFromTools = List.of();
  private final boolean foundersGetAllNames;
  private double strikeRate;
  private long cluster;
  private long toolsEndMs;

  ChangingSchedule(long seed, Bug bug, Consumer<String> trace) {
    world = new World(seed, bug, trace);
    network = new SimNetwork(world, nodes);
    foundersGetAllNames = seed % 3 == 2;
    List<String> founders = NAMES.subList(0, world.anyOf(List.of(3, 3, 5)));
    generations = new Generations(nodes, Roster.ofFounders(founders));
    for (int i = 0; i < NAMES.size(); i++) {
      Members peers = new Members(i < founders.size() ? founders : NAMES, i);
      nodes.add(new SimNode(world, peers, network, promises::onReady));
      nodes.get(i).onRoster = generations::onRoster;
    }
    promises.lists = generations::lastTwo;
    faults = new Faults(world, nodes, network, promises);
    faults.leavesAMinority = generations::leavesAMinority;
    writers = new Writers(world, nodes, promises);
    writers.list = this::someList;
    writers.onAcknowledged = this::strikeSoon;
    readers = new Readers(world, promises);
  }

  /** Throws {@link Promises.Broken} if a promise is. */
  Totals run() {
    calm();
    cluster = nodes.get(0).replica.member().cluster();
    if (foundersGetAllNames) {
      nodes.forEach(node -> node.members = new Members(NAMES, node.index));
    }
    for (int left = 3; left > 0; left--) {
      switch (world.random.nextInt(4)) {
        case 0 -> leaveSomeBehind();
        case 1 -> retireDuringAChange();
        default -> storm(world.random.nextLong(2_000, 8_000), world.random.nextLong(300, 2_500));
      }
      calm();
      if (world.chance(0.3)) {
        converge();
      }
    }
    while (Writers.BUILDS.stream().anyMatch(writers::mayBeRetiring)) {
      world.runFor(100);
    }
    converge();
    replaceADeadMember();
    return new Totals(
        generations.latest().generation(),
        promises.now().saved(),
        promises.now().retired(),
        readers.answers(),
        faults.wipes + faults.oldDisks + faults.twins);
  }

  /** The present members, earlier ones, or both. */
  private List<Integer> someList() {
    Roster latest = generations.latest();
    Roster one = writers.rough && world.chance(0.4) ? world.anyOf(generations.all) : latest;
    return Stream.of(one, world.chance(0.3) ? latest : one)
        .flatMap(roster -> roster.names().stream())
        .distinct()
        .map(SimNode::indexOf)
        .toList();
  }

  private List<SimNode> members() {
    return generations.machines(generations.latest());
  }

  private void strikeSoon(SimNode node) {
    if (world.chance(strikeRate)) {
      world.after(
          world.skewed(30),
          () -> {
            if (strikeRate > 0) {
              faults.strike(node);
            }
          });
    }
  }

  private void storm(long lengthMs, long meanFaultGapMs) {
    for (long atMs = 0; atMs < lengthMs; atMs += world.random.nextLong(2 * meanFaultGapMs)) {
      world.after(atMs, faults::any);
    }
    changeUnderLoad(lengthMs, world.random.nextDouble(0.05));
  }

  /** A minority hears of no change. Then some who did lose their disks, and come to its side. */
  private void leaveSomeBehind() {
    List<SimNode> order = world.shuffled(members());
    List<SimNode> side =
        new ArrayList<>(order.subList(0, Generations.minority(generations.latest())));
    nodes.forEach(faults::backUp);
    hiddenFromTools = side;
    faults.cutOff(side);
    changeUnderLoad(world.random.nextLong(1_000, 6_000), 0);
    for (SimNode node : order.subList(side.size(), side.size() + 1 + world.random.nextInt(2))) {
      faults.strike(node);
      side.add(node);
    }
    faults.healNetwork();
    faults.cutOff(side);
    load(5_000);
    hiddenFromTools = List.of();
  }

  private void retireDuringAChange() {
    writers.rough = world.chance(0.5);
    for (int left = 3; left > 0; left--) {
      world.after(world.random.nextLong(1_500), writers::retire);
    }
    if (world.chance(0.3)) {
      world.after(world.random.nextLong(2_000), writers::pin);
    }
    changeUnderLoad(3_000, world.random.nextDouble(0.03));
    writers.rough = true;
  }

  private void changeUnderLoad(long lengthMs, double strikes) {
    strikeRate = strikes;
    toolsEndMs = world.nowMs() + lengthMs;
    for (long atMs = 0; atMs < lengthMs; atMs += world.skewed(4_000)) {
      world.after(atMs, this::changeAny);
      world.after(world.random.nextLong(lengthMs), this::replay);
    }
    load(lengthMs);
    strikeRate = 0;
  }

  private void load(long lengthMs) {
    for (long atMs = 0; atMs < lengthMs; atMs += world.random.nextLong(200)) {
      world.after(atMs, world.chance(0.005) ? writers::retire : writers::publish);
      world.after(atMs + world.skewed(200), () -> readers.read(world.anyOf(network.machines())));
    }
    world.runFor(lengthMs);
  }

  private void changeAny() {
    Roster from = world.chance(0.9) ? generations.latest() : world.anyOf(generations.all);
    String name = world.anyOf(NAMES);
    long leftMs = toolsEndMs - world.nowMs();
    if (leftMs > 0 && (from.seatOf(name) == null || from.size() > Roster.FEWEST_TO_CHANGE)) {
      SimChanger tool = tool(from, name);
      tool.isReckless = world.chance(0.3);
      tool.onDone = this::changeAny;
      tool.start(world.chance(0.3) ? Math.min(leftMs, world.random.nextLong(1_500)) : leftMs);
    }
  }

  private SimChanger tool(Roster from, String name) {
    RollCall call = new RollCall(cluster, from, Map.of());
    return new SimChanger(world, call, name, this::sendToAll, generations::mayPropose);
  }

  private void replay() {
    if (!recorded.isEmpty()) {
      sendToAll(world.anyOf(recorded), answer -> {});
    }
  }

  private void sendToAll(Request.Members request, Consumer<Answer> hear) {
    if (request.step() != Request.Members.Move.ASK) {
      recorded.add(request);
    }
    for (int address = 0; address < nodes.size(); address++) {
      SimNode node = writers.at(address);
      Consumer<Answer> reply =
          answer -> {
            writers.carry(() -> hear.accept(answer));
            if (request.roster() != null && world.chance(0.2)) {
              strikeSoon(node);
            }
          };
      if (!hiddenFromTools.contains(node)) {
        writers.carry(() -> node.run(() -> node.replica.members(request, reply)));
      }
    }
  }

  /** Once faults end, every member becomes ready. */
  private void calm() {
    faults.endAll();
    await(
        () ->
            members().stream()
                .allMatch(
                    node -> node.isReady() && node.replica.roster().equals(generations.latest())),
        "a member is not ready long after the faults ended");
  }

  private void converge() {
    writers.rough = false;
    while (writers.hasMessagesUnderWay()) {
      world.runFor(10);
    }
    calm();
    List<Hash> settled =
        Writers.BUILDS.stream().filter(build -> !writers.mayBeRetiring(build)).toList();
    world.runFor(5_000);
    settled.forEach(promises::checkConvergence);
    generations.onConverged();
    writers.rough = true;
  }

  /** Whatever was interrupted can be finished. Then a dead member can go, and all is served. */
  private void replaceADeadMember() {
    writers.rough = false;
    change(generations.latest().size() > 4 ? anyMember() : anyGuest());
    calm();
    String dead = anyMember();
    nodes.get(SimNode.indexOf(dead)).losePower();
    if (generations.latest().size() < Roster.MOST_MEMBERS) {
      change(anyGuest());
    }
    change(dead);
    world.runFor(500);
    PublishAttempt attempt = writers.publish();
    List<SimNode> answered = new ArrayList<>();
    members().forEach(node -> readers.read(node, () -> answered.add(node)));
    world.runFor(2_000);
    check(attempt.state() == PublishAttempt.State.SAVED, () -> "the new members do not save");
    check(answered.size() == members().size(), () -> "a member does not answer a fetch");
    check(
        members().stream().allMatch(node -> node.replica.peers().size() == members().size() - 1),
        () -> "a member still calls one that was removed");
    promises.checkDurability();
  }

  private void change(String name) {
    Roster from = generations.latest();
    RollCall call = new RollCall(cluster, from, Map.of());
    new SimChanger(world, call, name, this::sendToAll, any -> true).start(RECOVERY_MS);
    await(() -> !generations.latest().equals(from), "a change does not end");
  }

  private String anyMember() {
    return world.anyOf(generations.latest().names());
  }

  private String anyGuest() {
    return world.anyOf(
        NAMES.stream().filter(name -> generations.latest().seatOf(name) == null).toList());
  }

  private String standings() {
    return nodes.stream()
        .map(
            node ->
                node.replica == null
                    ? "down"
                    : node.replica.standing() + " in " + node.replica.roster().generation())
        .collect(Collectors.joining(", ", ": " + generations.latest() + " has ", ""));
  }

  private void await(BooleanSupplier condition, String otherwise) {
    for (long waitedMs = 0; !condition.getAsBoolean(); waitedMs += 100) {
      check(waitedMs < RECOVERY_MS, () -> otherwise + standings());
      world.runFor(100);
    }
  }
}
