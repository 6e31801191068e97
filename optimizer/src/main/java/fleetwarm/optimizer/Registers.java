package fleetwarm.optimizer;

import fleetwarm.runtime.code.Op;
import fleetwarm.runtime.model.Kinds;
import java.util.Arrays;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives each value one register for its whole life. In SSA form it is enough to go through the
 * blocks with dominators first and take any free one. Values joined by a phi prefer the same
 * register, which saves most moves in loops.
 */
final class Registers {
  private final Graph graph;
  private final List<Node> values;
  private final BitSet[] liveIn;
  private final BitSet busyPrims = new BitSet();
  private final BitSet busyRefs = new BitSet();
  private int count;

  private Registers(Graph graph, List<Node> values) {
    this.graph = graph;
    this.values = values;
    this.liveIn = new BitSet[graph.blocks.size()];
  }

  /** Sets {@link Node#register}, and returns how many registers are in use. */
  static int allocate(Graph graph, List<Node> values) {
    Registers registers = new Registers(graph, values);
    registers.findLiveness();
    for (Node parameter : graph.parameters) {
      registers.take(parameter, (int) parameter.number);
    }
    for (Block block : graph.blocks) {
      for (Node phi : block.phis) {
        for (Node input : phi.inputs) {
          input.phi = input.phi == null ? phi : input.phi;
        }
      }
    }
    for (Block block : graph.blocks) {
      registers.allocate(block);
    }
    return registers.count;
  }

  private void findLiveness() {
    for (int i = 0; i < liveIn.length; i++) {
      liveIn[i] = new BitSet();
    }
    for (boolean changed = true; changed; ) {
      changed = false;
      for (int i = liveIn.length - 1; i >= 0; i--) {
        BitSet live = walkBack(graph.blocks.get(i), null);
        changed |= !live.equals(liveIn[i]);
        liveIn[i] = live;
      }
    }
  }

  /** Returns what is live before a block's phis. Notes each value's last user there, if asked. */
  private BitSet walkBack(Block block, @Nullable IdentityHashMap<Node, Node> lastUsers) {
    BitSet live = new BitSet();
    for (Block successor : block.successors) {
      live.or(liveIn[successor.order]);
      int edge = successor.phis.isEmpty() ? 0 : successor.predecessors.indexOf(block);
      for (Node phi : successor.phis) {
        use(phi.inputs[edge], phi, live, null);
      }
    }
    for (int i = block.nodes.size() - 1; i >= 0; i--) {
      Node node = block.nodes.get(i);
      use(node, node, live, lastUsers); // A result that nothing reads dies where it is made.
      live.clear(node.id);
      for (Node input : node.inputs) {
        use(input, node, live, lastUsers);
      }
      if (node.state != null) {
        for (Node value : node.state.uses) {
          use(value, node, live, lastUsers);
        }
      }
    }
    for (Node phi : block.phis) {
      live.clear(phi.id);
    }
    return live;
  }

  private static void use(
      Node value, Node user, BitSet live, @Nullable IdentityHashMap<Node, Node> lastUsers) {
    if (!value.floats() && !live.get(value.id)) {
      live.set(value.id);
      if (lastUsers != null) {
        lastUsers.put(value, user);
      }
    }
  }

  private void allocate(Block block) {
    IdentityHashMap<Node, Node> lastUsers = new IdentityHashMap<>();
    BitSet live = walkBack(block, lastUsers);
    busyPrims.clear();
    busyRefs.clear();
    for (int id = live.nextSetBit(0); id >= 0; id = live.nextSetBit(id + 1)) {
      busy(values.get(id)).set(values.get(id).register);
    }
    for (Node phi : block.phis) {
      choose(phi);
    }
    for (Node node : block.nodes) {
      // A call's state is read after its result has been written, so those two cannot share.
      boolean call = node.opcode == Op.CALL || node.opcode == Op.CALL_VIRTUAL;
      List<Node> stateValues = node.state == null ? List.of() : node.state.uses;
      if (call) {
        choose(node);
      }
      release(Arrays.asList(node.inputs), node, lastUsers);
      release(stateValues, node, lastUsers);
      if (!call) {
        choose(node);
      }
      release(List.of(node), node, lastUsers);
    }
  }

  private void release(List<Node> used, Node user, IdentityHashMap<Node, Node> lastUsers) {
    for (Node value : used) {
      if (value.register >= 0 && lastUsers.get(value) == user) {
        busy(value).clear(value.register);
      }
    }
  }

  private void choose(Node node) {
    if (node.kind == Kinds.VOID) {
      return;
    }
    int register = node.opcode == Node.PHI ? freeAmong(node) : -1;
    // Follow the phis that the value flows through, such as a join inside a loop and then its head.
    Node phi = node.phi;
    for (int hops = 0; register < 0 && phi != null && hops < 3; hops++) {
      register = isFree(phi) ? phi.register : freeAmong(phi);
      phi = phi.phi;
    }
    take(node, register >= 0 ? register : busy(node).nextClearBit(0));
  }

  private int freeAmong(Node phi) {
    for (Node input : phi.inputs) {
      if (isFree(input)) {
        return input.register;
      }
    }
    return -1;
  }

  private boolean isFree(Node other) {
    return other.register >= 0 && !busy(other).get(other.register);
  }

  private void take(Node node, int register) {
    node.register = register;
    busy(node).set(register);
    count = Math.max(count, register + 1);
  }

  private BitSet busy(Node value) {
    return value.isReference() ? busyRefs : busyPrims;
  }
}
