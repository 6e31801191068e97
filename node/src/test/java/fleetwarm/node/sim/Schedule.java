package fleetwarm.node.sim;

import static fleetwarm.node.sim.Promises.check;

import fleetwarm.client.PublishAttempt;
import fleetwarm.node.replica.Members;
import fleetwarm.protocol.Hash;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * One life of a cluster: formation and load under faults, then a calm in which all must recover.
 */
final class Schedule {
  private static final long RECOVERY_MS = 15_000;
  private static final long SETTLE_MS = 12_000;
  private static final long FETCH_MS = 2_000;
  private static final long RUNOFF_ENDS_MS = 27_000;

  /** What happened, to show that the schedules are not idle. */
  record Totals(long saved, long retired, long reads, long wipes, long oldDisks, long twins) {
    Totals plus(Totals other) {
      return new Totals(
          saved + other.saved,
          retired + other.retired,
          reads + other.reads,
          wipes + other.wipes,
          oldDisks + other.oldDisks,
          twins + other.twins);
    }
  }

  private final World world;
  private final List<SimNode> nodes = new ArrayList<>();
  private final Promises promises = new Promises(nodes);
  private final SimNetwork network;
  private final Faults faults;
  private final Writers writers;
  private final Readers readers;
  private boolean storming;

  Schedule(long seed, Bug bug, Consumer<String> trace) {
    world = new World(seed, bug, trace);
    int size = world.anyOf(List.of(3, 3, 3, 5, 5, 7));
    network = new SimNetwork(world, nodes);
    List<String> names = IntStream.range(0, size).mapToObj(i -> "node " + i).toList();
    for (int i = 0; i < size; i++) {
      nodes.add(new SimNode(world, new Members(names, i), network, promises::onReady));
    }
    faults = new Faults(world, nodes, network, promises);
    writers = new Writers(world, nodes, promises);
    readers = new Readers(world, promises);
    double strikeRate = world.random.nextDouble(0.25) / size;
    writers.onAcknowledged = node -> strikeSoon(node, strikeRate);
  }

  /** Throws {@link Promises.Broken} if a promise is. */
  Totals run() {
    nodes.forEach(node -> world.after(world.skewed(500), node::start));
    if (world.chance(0.25)) {
      storm(1_000, 60);
    }
    if (world.chance(0.85)) {
      calm();
    }
    storm(world.random.nextLong(2_000, 9_000), world.random.nextLong(200, 1_500));
    if (world.chance(0.3)) {
      putBackAnOldDisk();
    } else if (world.chance(0.2)) {
      ambushWithAnOldDisk();
    } else if (world.chance(0.2)) {
      splitBetweenTwins();
    }
    if (world.chance(0.4)) {
      retireInAStorm();
    } else if (world.chance(0.2)) {
      retireIntoAPartition();
    }
    calm();
    world.runFor(5_000 - world.random.nextInt(500));
    converge();
    awaitRetires();
    converge();
    if (world.chance(0.3)) {
      serveOverSlowLinks();
    }
    awaitRetires();
    serveWithAMinorityDown();
    return new Totals(
        promises.now().saved(),
        promises.now().retired(),
        readers.answers(),
        faults.wipes,
        faults.oldDisks,
        faults.twins);
  }

  /** A member's disk hangs as it is asked for its vote, and faults meet the attempt's end. */
  long runWithHungDisks() {
    nodes.forEach(SimNode::start);
    for (int left = 3; left > 0; left--) {
      calm();
      writers.rough = false;
      SimNode victim = world.anyOf(nodes);
      long hangMs = world.random.nextLong(4_000, 8_000);
      writers.retire(() -> victim.disk.hangsUntilMs = world.nowMs() + hangMs, any -> true);
      if (world.chance(0.5)) {
        world.after(hangMs + world.skewed(200), () -> faults.strike(victim));
      }
      load(4_500);
      writers.rough = true;
      storm(4_000, 800);
    }
    calm();
    world.runFor(5_000);
    awaitRetires();
    converge();
    promises.checkDurability();
    return promises.now().saved();
  }

  /**
   * A minority vanishes as the votes are asked for. The others must save again without it, or else
   * faults meet their runoff, and disks from the middle of it come back later.
   */
  long runWithMissingVoters() {
    nodes.forEach(SimNode::start);
    for (int left = 3; left > 0; left--) {
      calm();
      writers.rough = false;
      writers.onAcknowledged = node -> {};
      awaitRetires();
      List<SimNode> order = world.shuffled(nodes);
      List<SimNode> missing = order.subList(0, 1 + world.random.nextInt(nodes.size() / 2));
      boolean hearsVotes = world.chance(0.4);
      writers.retire(() -> vanish(missing), node -> hearsVotes || !missing.contains(node));
      if (world.chance(0.2)) {
        world.runFor(RUNOFF_ENDS_MS);
        List<SimNode> others = order.subList(missing.size(), order.size());
        check(
            others.stream().noneMatch(Schedule::holdsABuild),
            () -> "a majority waits for a missing voter");
      } else {
        disturbTheRunoff();
      }
      writers.rough = true;
      storm(4_000, 500);
    }
    calm();
    world.runFor(RUNOFF_ENDS_MS);
    awaitRetires();
    converge();
    promises.checkDurability();
    check(nodes.stream().noneMatch(Schedule::holdsABuild), () -> "a retire stays open");
    return promises.now().saved();
  }

  private void vanish(List<SimNode> missing) {
    switch (world.random.nextInt(5)) {
      case 0 -> missing.forEach(SimNode::pause);
      case 1 -> missing.forEach(SimNode::losePower);
      default -> faults.cutOff(missing);
    }
  }

  /** The missing members return to one majority after another, while the scores are counted. */
  private void disturbTheRunoff() {
    runUntilAScoreChanges(RUNOFF_ENDS_MS);
    for (int left = 1 + world.random.nextInt(12); left > 0; left--) {
      if (world.chance(0.7)) {
        nodes.forEach(SimNode::resume);
        nodes.forEach(SimNode::start);
        isolateAMinority(world.shuffled(nodes));
      }
      if (world.chance(0.15)) {
        nodes.forEach(faults::backUp);
      } else if (world.chance(0.1)) {
        faults.strike(world.anyOf(nodes));
      }
      runUntilAScoreChanges(3_000);
    }
  }

  /** A node that has just settled the runoff is cut off, and the others go on without its word. */
  private void runUntilAScoreChanges(long mostMs) {
    List<SimNode> holding = nodes.stream().filter(Schedule::holdsABuild).toList();
    List<String> before = scores();
    for (long waitedMs = 0; waitedMs < mostMs && scores().equals(before); waitedMs += 5) {
      world.runFor(5);
    }
    List<SimNode> order = world.shuffled(nodes);
    for (SimNode node : holding) {
      if (!holdsABuild(node) && world.chance(0.7)) {
        Collections.swap(order, 0, order.indexOf(node));
        isolateAMinority(order);
        load(3_000);
        return;
      }
    }
  }

  private List<String> scores() {
    return nodes.stream()
        .map(
            node -> Arrays.toString(node.store == null ? null : node.store.shelf().note("runoffs")))
        .toList();
  }

  private void isolateAMinority(List<SimNode> order) {
    faults.healNetwork();
    faults.cutOff(order.subList(0, nodes.size() / 2));
  }

  private static boolean holdsABuild(SimNode node) {
    return node.replica != null && !node.replica.heldBuilds().isEmpty();
  }

  private void strikeSoon(SimNode node, double rate) {
    if (world.chance(rate)) {
      world.after(
          world.skewed(30),
          () -> {
            if (storming) {
              faults.strike(node);
            }
          });
    }
  }

  private void storm(long lengthMs, long meanFaultGapMs) {
    storming = true;
    for (long atMs = 0; atMs < lengthMs; atMs += world.random.nextLong(2 * meanFaultGapMs)) {
      world.after(atMs, faults::any);
    }
    load(lengthMs);
    storming = false;
  }

  private void load(long lengthMs) {
    for (long atMs = 0; atMs < lengthMs; atMs += world.random.nextLong(300)) {
      world.after(atMs, world.chance(0.015) ? writers::retire : writers::publish);
      world.after(atMs + world.skewed(200), () -> readers.read(world.anyOf(network.machines())));
      if (world.chance(0.1)) {
        world.after(atMs, writers::replay);
      }
    }
    world.runFor(lengthMs);
  }

  /** A retire needs every member, so it starts in a calm, and faults and a pin meet it halfway. */
  private void retireInAStorm() {
    for (int left = 3; left > 0; left--) {
      calm();
      writers.onAcknowledged = node -> strikeSoon(node, 0.1);
      writers.retire();
      for (int again = world.random.nextInt(4); again > 0; again--) {
        world.after(world.random.nextLong(2_000), writers::replayRetire);
      }
      if (world.chance(0.2)) {
        world.after(world.skewed(1_000), writers::pin);
      }
      load(world.skewed(1_000));
      storm(1_500, 600);
    }
  }

  /** The tool is left with a minority as it asks for the votes, and the others go on. */
  private void retireIntoAPartition() {
    calm();
    List<SimNode> side = world.shuffled(nodes).subList(0, nodes.size() / 2);
    writers.retire(() -> faults.cutOff(side), side::contains);
    load(8_000);
    world.after(world.skewed(1_000), writers::replayRetire);
    storm(1_500, 600);
  }

  private void awaitRetires() {
    while (Writers.BUILDS.stream().anyMatch(writers::mayBeRetiring)) {
      world.runFor(100);
    }
  }

  /** Once faults end, every node becomes ready. */
  private void calm() {
    faults.endAll();
    for (long waitedMs = 0; !nodes.stream().allMatch(SimNode::isReady); waitedMs += 100) {
      check(waitedMs < RECOVERY_MS, () -> "a node is not ready long after the faults ended");
      world.runFor(100);
    }
  }

  /** An old disk that the peers have seen more of, or whose node can reach them all. */
  private void putBackAnOldDisk() {
    faults.sparingDisks = true;
    calm();
    SimNode node = world.anyOf(nodes);
    NavigableMap<byte[], byte[]> old = node.disk.copy();
    long oldEnd = node.store.logEnd();
    storm(world.skewed(3_000), 700);
    calm();
    boolean hasMovedOn = node.store.logEnd() > oldEnd;
    // Calls and commits that the faults held up come to their end.
    world.runFor(4_500);
    load(world.skewed(500));
    List<SimNode> others = new ArrayList<>(nodes);
    others.remove(node);
    if (hasMovedOn && world.chance(0.3)) {
      restoreAmongThoseWhoMissedOut(node, old, others);
    } else if (hasMovedOn && world.chance(0.5)) {
      restore(node, old);
      storm(5_000, 400);
    } else {
      if (world.chance(0.7)) {
        faults.separate(others);
      }
      restore(node, old);
      load(4_500);
    }
  }

  /**
   * The node and the peers that are up make a majority, in which only its lost disk had entries.
   */
  private void restoreAmongThoseWhoMissedOut(
      SimNode node, NavigableMap<byte[], byte[]> old, List<SimNode> others) {
    List<SimNode> absent = others.subList(0, others.size() / 2);
    absent.forEach(SimNode::losePower);
    load(600);
    restore(node, old);
    others.subList(absent.size(), others.size()).forEach(SimNode::pause);
    absent.forEach(SimNode::start);
    load(5_000);
  }

  /**
   * An old disk that nobody can expose makes a majority with those who missed out. Then one of the
   * other holders loses its disk, and asks that majority for its data.
   */
  private void ambushWithAnOldDisk() {
    calm();
    List<SimNode> order = world.shuffled(nodes);
    int minority = nodes.size() / 2;
    SimNode restored = order.get(0);
    List<SimNode> holders = order.subList(1, 1 + minority);
    List<SimNode> absent = order.subList(1 + minority, nodes.size());
    absent.forEach(world.chance(0.5) ? SimNode::losePower : SimNode::pause);
    faults.backUp(restored);
    load(800);
    holders.forEach(SimNode::losePower);
    faults.restore(restored);
    absent.forEach(SimNode::resume);
    absent.forEach(SimNode::start);
    load(4_000);
    faults.wipe(holders.get(0));
    load(3_000);
  }

  /** Each of two twins has a minority of the others on its side. */
  private void splitBetweenTwins() {
    calm();
    List<SimNode> side = world.shuffled(nodes).subList(0, nodes.size() / 2 + 1);
    SimNode earlier = side.get(0);
    faults.reschedule(earlier);
    nodes.forEach(node -> node.hasStaleNames = false);
    faults.cutOff(List.of(earlier));
    load(world.random.nextLong(1_500));
    faults.healNetwork();
    faults.cutOff(side);
    side.forEach(node -> node.hasStaleNames = true);
    load(4_000);
  }

  private void restore(SimNode node, NavigableMap<byte[], byte[]> old) {
    runUntilItAcknowledges(node);
    faults.putBack(node, old);
  }

  /** Stops where the node may hold an entry that no peer has seen. */
  private void runUntilItAcknowledges(SimNode node) {
    List<SimNode> acknowledged = new ArrayList<>();
    writers.onAcknowledged = acknowledged::add;
    writers.publish();
    for (int waitedMs = 0; waitedMs < 200 && !acknowledged.contains(node); waitedMs++) {
      world.runFor(1);
    }
    writers.onAcknowledged = each -> strikeSoon(each, 0.03);
  }

  /**
   * Every node has every entry 1.5 s after the last message of a client, unless a retire is open.
   */
  private void converge() {
    writers.rough = false;
    while (writers.hasMessagesUnderWay()) {
      world.runFor(10);
    }
    List<Hash> settled =
        Writers.BUILDS.stream().filter(build -> !writers.mayBeRetiring(build)).toList();
    world.runFor(1_500);
    settled.forEach(promises::checkConvergence);
  }

  /**
   * Slow links all round cost a few round trips, and those of a minority cost the others nothing.
   */
  private void serveOverSlowLinks() {
    List<SimNode> order = world.shuffled(nodes);
    List<SimNode> fast = order.subList(nodes.size() / 2, nodes.size());
    order.subList(0, nodes.size() / 2).forEach(faults::slowLink);
    load(2_000);
    expectReads(fast, 250, "beside a minority with slow links");
    faults.healNetwork();
    long roundTripMs = world.random.nextLong(100, 1_500);
    nodes.forEach(node -> node.delayMs = roundTripMs / 4);
    world.runFor(SETTLE_MS);
    load(2_000);
    check(nodes.stream().allMatch(SimNode::isReady), () -> "a node is not ready over slow links");
    expectReads(nodes, 6 * roundTripMs + 300, "over slow links");
    faults.healNetwork();
    world.runFor(3 * roundTripMs);
  }

  /**
   * With any minority down or hung, a publish is saved and a fetch is answered within 2 s. After a
   * power cut the fetch still is, and nothing is saved. With one more down, no node says that it is
   * ready.
   */
  private void serveWithAMinorityDown() {
    List<SimNode> order = world.shuffled(nodes);
    List<SimNode> up = order.subList(nodes.size() / 2, nodes.size());
    for (SimNode victim : order.subList(0, nodes.size() / 2)) {
      if (world.chance(0.5)) {
        victim.pause();
      } else {
        victim.losePower();
      }
    }
    boolean powerCut = world.chance(0.3);
    if (powerCut) {
      up.forEach(SimNode::losePower);
      up.forEach(SimNode::start);
      world.runFor(2_500);
    }
    PublishAttempt attempt = writers.publish();
    world.runFor(200);
    check(
        (attempt.state() == PublishAttempt.State.SAVED) != powerCut,
        () -> powerCut ? "nodes that are not confirmed save" : "a majority does not save");
    expectReads(up, FETCH_MS, "with a minority down");
    up.get(0).pause();
    world.runFor(3_000);
    check(
        up.stream().skip(1).noneMatch(node -> node.replica.standing().isReady()),
        () -> "a node that is cut off says that it is ready");
  }

  private void expectReads(List<SimNode> at, long withinMs, String when) {
    List<SimNode> answered = new ArrayList<>();
    at.forEach(node -> readers.read(node, () -> answered.add(node)));
    for (long waitedMs = 0; answered.size() < at.size(); waitedMs += 50) {
      check(waitedMs < withinMs, () -> "a fetch takes longer than " + withinMs + " ms " + when);
      world.runFor(50);
    }
  }
}
