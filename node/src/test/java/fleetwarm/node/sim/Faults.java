package fleetwarm.node.sim;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.BiPredicate;

/**
 * Breaks things at random. Crashes, pauses and partitions know no limit. Disks are lost only while
 * that leaves no more than a minority without its data, which is the limit of the promise.
 */
final class Faults {
  int wipes;
  int oldDisks;
  int twins;

  /** While set, no disk is lost. */
  boolean sparingDisks;

  /** Whether a node may lose its data, by an old disk or not, and leave only a minority without. */
  BiPredicate<SimNode, Boolean> leavesAMinority = (node, isOld) -> areFewOthersLost(node);

  private final World world;
  private final List<SimNode> nodes;
  private final SimNetwork network;
  private final Promises promises;
  private final Map<SimNode, NavigableMap<byte[], byte[]>> backups = new HashMap<>();
  private int twinsConfirmations;

  Faults(World world, List<SimNode> nodes, SimNetwork network, Promises promises) {
    this.world = world;
    this.nodes = nodes;
    this.network = network;
    this.promises = promises;
  }

  void any() {
    SimNode node = world.anyOf(network.machines());
    switch (world.random.nextInt(32)) {
      case 0, 1, 2 -> crash(node);
      case 3, 4, 5 -> wipe(node);
      case 6 -> nodes.forEach(this::crash);
      case 7, 8 -> pause(node);
      case 9, 10 -> split();
      case 11, 12 -> isolate(node);
      case 13 -> degradeNetwork();
      case 14 -> node.disk.slow = true;
      case 15 -> node.disk.full = true;
      case 16, 17 -> nodes.forEach(this::mendDisk);
      case 18 -> slowLink(node);
      case 19, 20 -> backUp(node);
      case 21, 22 -> restore(node);
      case 23 -> reschedule(node);
      case 24 -> node.hasStaleNames = !node.hasStaleNames;
      case 25 -> endTwins();
      default -> healNetwork();
    }
  }

  /** Strikes a node at once. */
  void strike(SimNode node) {
    if (world.chance(0.6)) {
      wipe(node);
    } else if (world.chance(0.3)) {
      restore(node);
    } else {
      crash(node);
    }
  }

  private void crash(SimNode node) {
    node.losePower();
    promises.checkDurability();
    world.after(
        world.skewed(3_000),
        () -> {
          if (network.machines().contains(node)) {
            node.start();
          }
        });
  }

  /** A member with two processes counts as lacking its data, as one of them does. */
  private boolean areFewOthersLost(SimNode node) {
    long others =
        nodes.stream()
            .filter(each -> (each.lostData || each.twin != null) && !each.equals(node))
            .count();
    return others < nodes.size() / 2;
  }

  private boolean mayLoseData(SimNode node, boolean isOld) {
    return !sparingDisks
        && nodes.contains(node)
        && node.twin == null
        && leavesAMinority.test(node, isOld);
  }

  void wipe(SimNode node) {
    if (mayLoseData(node, /* isOld= */ false)) {
      wipes++;
      node.trace("is wiped");
      replaceDisk(node, SimDisk.empty());
    }
  }

  void backUp(SimNode node) {
    backups.put(node, node.disk.copy());
  }

  void restore(SimNode node) {
    if (mayLoseData(node, /* isOld= */ true) && backups.containsKey(node)) {
      promises.onOldDisk(node);
      putBack(node, backups.get(node));
    }
  }

  /** Unlike {@link #restore} it excuses no read, so the nodes must be able to find it out. */
  void putBack(SimNode node, NavigableMap<byte[], byte[]> backup) {
    oldDisks++;
    node.trace("gets an old disk");
    replaceDisk(node, backup);
  }

  private void replaceDisk(SimNode node, NavigableMap<byte[], byte[]> content) {
    node.lostData = true;
    node.disk.restore(content);
    crash(node);
  }

  /** Starts a successor on an empty disk, while the member's process goes on. */
  void reschedule(SimNode node) {
    if (mayLoseData(node, /* isOld= */ true)
        && promises.hasFormed()
        && network.machines().size() == nodes.size()) {
      twins++;
      twinsConfirmations = node.confirmations;
      SimNode successor = node.successor();
      nodes.set(node.index, successor);
      nodes.forEach(each -> each.hasStaleNames = world.chance(0.3));
      successor.start();
    }
  }

  /** Stops one of two twins, mostly the earlier. */
  private void endTwins() {
    for (SimNode successor : List.copyOf(nodes)) {
      SimNode earlier = successor.twin;
      if (earlier != null) {
        SimNode survivor = world.chance(0.8) ? successor : earlier;
        survivor.trace("is alone under its name again");
        (survivor.equals(earlier) ? successor : earlier).losePower();
        successor.twin = null;
        nodes.set(survivor.index, survivor);
        if (survivor.equals(earlier) || earlier.confirmations > twinsConfirmations) {
          // The other may have been the last to acknowledge, and its disk is gone.
          promises.onOldDisk(survivor);
          replaceDisk(survivor, survivor.disk.copy());
        }
      }
    }
  }

  void slowLink(SimNode node) {
    node.trace("gets a slow link");
    node.delayMs = world.skewed(1_000);
    node.bytesPerSecond = world.chance(0.5) ? 200 + world.skewed(5_000) : Long.MAX_VALUE;
  }

  private void pause(SimNode node) {
    node.pause();
    world.after(world.skewed(4_000), node::resume);
  }

  private void split() {
    int sides = world.random.nextInt();
    boolean oneWay = world.chance(0.3);
    world.trace("the network splits by the bits " + Integer.toBinaryString(sides & 0xFF));
    List<SimNode> machines = network.machines();
    for (int a = 0; a < machines.size(); a++) {
      for (int b = 0; b < machines.size(); b++) {
        int from = sides >> a & 1;
        int to = sides >> b & 1;
        if (oneWay ? from > to : from != to) {
          machines.get(a).cannotReach.add(machines.get(b));
        }
      }
    }
  }

  /** Cuts some of a node's links, each way by itself. */
  private void isolate(SimNode node) {
    node.trace("loses links");
    for (SimNode other : network.machines()) {
      if (world.chance(0.6)) {
        node.cannotReach.add(other);
      }
      if (world.chance(0.6)) {
        other.cannotReach.add(node);
      }
    }
  }

  /** Cuts the links among these nodes, and no others. */
  void separate(List<SimNode> some) {
    world.trace("some nodes lose the links among them");
    some.forEach(from -> from.cannotReach.addAll(some));
  }

  /** Cuts the links between these machines and all others. */
  void cutOff(List<SimNode> side) {
    world.trace("some machines are cut off");
    for (SimNode other : network.machines()) {
      if (!side.contains(other)) {
        other.cannotReach.addAll(side);
        side.forEach(machine -> machine.cannotReach.add(other));
      }
    }
  }

  private void degradeNetwork() {
    world.trace("the network loses and delays messages");
    network.lossRate = world.random.nextDouble(0.3);
    network.maxDelayMs = 10 + world.skewed(4_000);
  }

  void healNetwork() {
    world.trace("the network heals");
    network.heal();
  }

  private void mendDisk(SimNode node) {
    node.disk.slow = false;
    node.disk.full = false;
  }

  void endAll() {
    endTwins();
    healNetwork();
    for (SimNode node : nodes) {
      mendDisk(node);
      node.resume();
      node.start();
    }
  }
}
