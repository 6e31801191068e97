package fleetwarm.node.sim;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.node.replica.Members;
import fleetwarm.node.replica.Standing;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import org.junit.jupiter.api.Test;

/** A history too particular for random schedules to find. */
class OldDiskTest {
  private static final List<String> NAMES = List.of("a", "b", "c", "d", "e");
  private static final long SETTLE_MS = 5_000;

  private final World world = new World(1, Bug.NONE, line -> {});
  private final List<SimNode> nodes = new ArrayList<>();

  @Test
  void oldDisk_fromARunThatThePeerNeverSaw_isFoundOut() {
    SimNetwork network = new SimNetwork(world, nodes);
    for (int i = 0; i < NAMES.size(); i++) {
      nodes.add(new SimNode(world, new Members(NAMES, i), network, node -> {}));
    }
    SimNode restored = nodes.get(0);
    SimNode witness = nodes.get(4);
    nodes.forEach(SimNode::start);
    world.runFor(SETTLE_MS);

    witness.losePower();
    restart(restored);
    NavigableMap<byte[], byte[]> old = restored.disk.copy();
    restart(restored);
    restart(witness);

    nodes.subList(0, 4).forEach(SimNode::losePower);
    restored.disk.restore(old);
    restart(restored);
    assertThat(restored.replica.standing()).isEqualTo(Standing.IN_DOUBT);
  }

  private void restart(SimNode node) {
    node.losePower();
    node.start();
    world.runFor(SETTLE_MS);
  }
}
