package fleetwarm.node.sim;

import java.util.List;
import java.util.NavigableMap;

/**
 * Breaks things at random. Crashes, pauses and partitions know no limit. Disks are lost only while
 * that leaves no more than a minority without its data, which is the limit of the promise.
 */
final class Faults {
  int wipes;

  /** While set, no disk is lost. */
  boolean sparingDisks;

  private final World world;
  private final List<SimNode> nodes;
  private final SimNetwork network;
  private final Promises promises;

  Faults(World world, List<SimNode> nodes, SimNetwork network, Promises promises) {
    this.world = world;
    this.nodes = nodes;
    this.network = network;
    this.promises = promises;
  }

  void any() {
    SimNode node = world.anyOf(nodes);
    switch (world.random.nextInt(24)) {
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
      default -> healNetwork();
    }
  }

  /** Strikes a node at once. */
  void strike(SimNode node) {
    if (world.chance(0.6)) {
      wipe(node);
    } else {
      crash(node);
    }
  }

  private void crash(SimNode node) {
    node.losePower();
    promises.checkDurability();
    world.after(world.skewed(3_000), node::start);
  }

  private void wipe(SimNode node) {
    long others = nodes.stream().filter(each -> each.lostData && !each.equals(node)).count();
    if (others < nodes.size() / 2 && !sparingDisks) {
      wipes++;
      node.trace("is wiped");
      replaceDisk(node, SimDisk.empty());
    }
  }

  void replaceDisk(SimNode node, NavigableMap<byte[], byte[]> content) {
    node.lostData = true;
    node.disk.restore(content);
    crash(node);
  }

  private void pause(SimNode node) {
    node.pause();
    world.after(world.skewed(4_000), node::resume);
  }

  private void split() {
    int sides = world.random.nextInt();
    boolean oneWay = world.chance(0.3);
    world.trace("the network splits by the bits " + Integer.toBinaryString(sides & 0x7F));
    for (int a = 0; a < nodes.size(); a++) {
      for (int b = 0; b < nodes.size(); b++) {
        int from = sides >> a & 1;
        int to = sides >> b & 1;
        if (oneWay ? from > to : from != to) {
          network.cut(a, b);
        }
      }
    }
  }

  /** Cuts some of a node's links, each way by itself. */
  private void isolate(SimNode node) {
    node.trace("loses links");
    for (SimNode other : nodes) {
      if (world.chance(0.6)) {
        network.cut(node.index, other.index);
      }
      if (world.chance(0.6)) {
        network.cut(other.index, node.index);
      }
    }
  }

  /** Cuts the links among these nodes, and no others. */
  void separate(List<SimNode> some) {
    world.trace("some nodes lose the links among them");
    some.forEach(from -> some.forEach(to -> network.cut(from.index, to.index)));
  }

  private void degradeNetwork() {
    world.trace("the network loses and delays messages");
    network.lossRate = world.random.nextDouble(0.3);
    network.maxDelayMs = 10 + world.skewed(4_000);
  }

  private void healNetwork() {
    world.trace("the network heals");
    network.heal();
  }

  private void mendDisk(SimNode node) {
    node.disk.slow = false;
    node.disk.full = false;
  }

  void endAll() {
    healNetwork();
    for (SimNode node : nodes) {
      mendDisk(node);
      node.resume();
      node.start();
    }
  }
}
