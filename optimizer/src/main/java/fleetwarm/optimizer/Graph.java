package fleetwarm.optimizer;

import fleetwarm.runtime.code.Op;
import fleetwarm.runtime.model.Kinds;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The blocks and nodes of one compilation. A node that a dominating one already computes or checks
 * is not added again. Blocks are placed so that each comes after its dominator.
 */
final class Graph {
  final List<Block> blocks = new ArrayList<>();
  final List<Node> parameters = new ArrayList<>();

  private final Map<Key, Node> available = new HashMap<>();
  private int size;
  private int memoryVersions;

  /** Compares nodes by what they compute. */
  private static final class Key {
    private final Node node;

    Key(Node node) {
      this.node = node;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      if (!(other instanceof Key key)
          || node.opcode != key.node.opcode
          || node.number != key.node.number
          || node.memory != key.node.memory
          || (node.subject != key.node.subject && node.opcode != Node.EXACT_TYPE)) {
        return false;
      }
      for (int i = 0; i < node.inputs.length; i++) {
        if (!Node.same(source(node.inputs[i]), source(key.node.inputs[i]))) {
          return false;
        }
      }
      return true;
    }

    @Override
    public int hashCode() {
      int hash = node.opcode * 31 + node.memory;
      hash =
          hash * 31
              + (node.inputs.length == 0
                  ? System.identityHashCode(node.subject)
                  : (int) node.number);
      for (Node input : node.inputs) {
        Node value = source(input);
        hash =
            hash * 31
                + (value.isConstant()
                    ? Long.hashCode(value.number)
                    : System.identityHashCode(value.floats() ? value.subject : value));
      }
      return hash;
    }

    /** Sees through the loading of a constant object into a register. */
    private static Node source(Node input) {
      return input.opcode == Op.LOAD_OBJECT ? Node.object(input.subject) : input;
    }
  }

  int size() {
    return size;
  }

  void place(Block block) {
    if (block.order < 0) {
      block.order = blocks.size();
      blocks.add(block);
    }
  }

  /** Returns an equal node that has already run on this path, or null. */
  @Nullable Node find(Path path, Node node) {
    Node earlier = available.get(new Key(node));
    return earlier != null && Objects.requireNonNull(earlier.block).dominates(path.block)
        ? earlier
        : null;
  }

  /** Notes that from here on {@code question} has the given answer, without emitting anything. */
  void remember(Path path, Node question, Node answer) {
    // The holder carries the block in which the answer became true.
    Node holder = answer == question ? question : new Node(Op.MOVE, answer.kind, answer);
    holder.block = path.block;
    available.put(new Key(question), holder);
  }

  /** Adds a node that cannot fail and has no effect. */
  Node pure(Path path, Node node) {
    return numbered(path, node, false);
  }

  /** Adds a node that has no effect, and exits to the interpreter if it fails. */
  Node guarded(Path path, Node node) {
    return numbered(path, node, true);
  }

  private Node numbered(Path path, Node node, boolean guarded) {
    Node earlier = find(path, node);
    if (earlier != null) {
      return earlier.opcode == Op.MOVE ? earlier.inputs[0] : earlier;
    }
    if (guarded) {
      guard(path, node);
    } else {
      append(path, node);
    }
    remember(path, node, node);
    return node;
  }

  /** Adds a node that may exit to the interpreter, and that no earlier one can stand in for. */
  Node guard(Path path, Node node) {
    node.state = path.guardState();
    node.pinned = true;
    return append(path, node);
  }

  /** Adds a node that changes the heap or runs guest code. */
  Node effect(Path path, Node node, @Nullable Snapshot state) {
    node.state = state;
    node.pinned = true;
    append(path, node);
    path.restart = null;
    forgetMemory(path);
    return node;
  }

  void forgetMemory(Path path) {
    path.memory = ++memoryVersions;
  }

  /** Ends a path's block with a jump, a return or an exit. */
  void end(Path path, Node node) {
    node.pinned = true;
    append(path, node);
  }

  /** Ends a path by leaving for the interpreter, with {@link Op#EXIT} or {@link Op#HAND_OVER}. */
  void leave(Path path, int opcode) {
    guard(path, new Node(opcode, Kinds.VOID));
  }

  void jump(Path path, Block target) {
    end(path, new Node(Op.JUMP, Kinds.VOID));
    path.block.leadTo(target);
  }

  Node append(Path path, Node node) {
    for (int i = 0; i < node.inputs.length; i++) {
      Node input = node.inputs[i];
      if (input.opcode == Node.OBJECT) {
        node.inputs[i] =
            pure(path, new Node(Op.LOAD_OBJECT, Kinds.REFERENCE).subject(input.subject));
      }
    }
    place(path.block);
    node.block = path.block;
    path.block.nodes.add(node);
    size++;
    return node;
  }

  /** Joins paths of one scope, with phis where their slots differ. The first path is reused. */
  Path merge(List<Path> paths) {
    Path first = paths.get(0);
    if (paths.size() == 1) {
      return first;
    }
    Block dominator = first.block;
    for (Path path : paths) {
      dominator = Block.commonDominator(dominator, path.block);
    }
    Block block = new Block(dominator);
    for (Path path : paths) {
      jump(path, block);
    }
    for (int slot = 0; slot < first.sp; slot++) {
      first.slots[slot] = mergeSlot(paths, slot, block);
    }
    for (Path path : paths.subList(1, paths.size())) {
      first.frequency += path.frequency;
      first.restart = path.restart == first.restart ? first.restart : null;
      if (path.memory != first.memory) {
        forgetMemory(first);
      }
    }
    first.block = block;
    place(block);
    return first;
  }

  private static @Nullable Node mergeSlot(List<Path> paths, int slot, Block block) {
    Node first = paths.get(0).slots[slot];
    boolean same = true;
    boolean nonNull = true;
    Node[] inputs = new Node[paths.size()];
    for (int i = 0; i < inputs.length; i++) {
      Node value = paths.get(i).slots[slot];
      if (value == null || first == null || value.kind != first.kind) {
        return null;
      }
      same &= Node.same(value, first);
      nonNull &= value.nonNull;
      inputs[i] = value;
    }
    if (same) {
      return first;
    }
    Node phi = phi(block, inputs);
    phi.nonNull = nonNull;
    return phi;
  }

  static Node phi(Block block, Node... inputs) {
    Node phi = new Node(Node.PHI, inputs[0].kind, inputs);
    phi.block = block;
    block.phis.add(phi);
    return phi;
  }
}
