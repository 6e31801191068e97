package fleetwarm.optimizer;

import fleetwarm.runtime.code.Code;
import fleetwarm.runtime.code.JumpTable;
import fleetwarm.runtime.code.Op;
import fleetwarm.runtime.model.Body;
import fleetwarm.runtime.model.Kinds;
import fleetwarm.runtime.model.Routine;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Writes a graph out as instructions: the blocks in their order, then the exits of the guards. */
final class Emitter {
  private final Compilation compilation;
  private final List<Block> blocks;
  private final Symbols symbols;
  private final Operands operands;

  /** A register of its own for breaking cycles of moves. */
  private final int scratch;

  private final int[] starts;
  private final List<Node> switches = new ArrayList<>();

  /** The jumps whose target is still to be filled in: a block, or the snapshot of an exit. */
  private final Map<Integer, Object> jumps = new LinkedHashMap<>();

  private long[] words = new long[64];
  private int size;

  Emitter(Compilation compilation) {
    this.compilation = compilation;
    this.blocks = compilation.graph.blocks;
    this.symbols = compilation.symbols;
    this.scratch = Registers.allocate(compilation.graph, DeadCode.remove(compilation.graph));
    this.operands = new Operands(symbols, scratch + 1);
    this.starts = new int[blocks.size()];
  }

  Code emit(int loopPc) {
    List<Block> emitted = new ArrayList<>();
    for (Block block : blocks) {
      if (!isOnlyAJump(block)) {
        emitted.add(block);
      }
    }
    for (int i = 0; i < emitted.size(); i++) {
      Block block = emitted.get(i);
      starts[block.order] = size;
      for (Node node : block.nodes) {
        emit(node, block, i + 1 < emitted.size() ? emitted.get(i + 1) : null);
      }
    }
    resolveJumps();
    return operands.finish(loopPc, compilation.depth, tables(), Arrays.copyOf(words, size));
  }

  private void emit(Node node, Block block, @Nullable Block following) {
    if (node.opcode == Op.JUMP) {
      for (Moves.Move move : Moves.into(block.successors.get(0), block, scratch)) {
        emit(move);
      }
      jump(block, destination(block.successors.get(0)), following);
    } else if (Body.isBranch(node.opcode) && node.state != null) {
      operands.state(node.state);
      branch(node, node.opcode, node.state);
    } else if (Body.isBranch(node.opcode)) {
      Block taken = destination(block.successors.get(0));
      Block notTaken = destination(block.successors.get(1));
      boolean invert = taken == following;
      branch(
          node,
          invert ? BranchParser.inverse(node.opcode) : node.opcode,
          invert ? notTaken : taken);
      jump(block, invert ? taken : notTaken, following);
    } else if (node.opcode == Op.CALL || node.opcode == Op.CALL_VIRTUAL) {
      call(node, (Routine) Objects.requireNonNull(node.subject));
    } else {
      byShape(node);
    }
  }

  private void emit(Moves.Move move) {
    Node constant = move.constant();
    if (constant == null) {
      add(move.reference() ? Op.MOVE_REF : Op.MOVE, move.to(), move.from(), 0, 0);
    } else if (move.reference()) {
      add(Op.LOAD_OBJECT, move.to(), symbols.indexOfObject(constant.subject), 0, 0);
    } else {
      add(Op.MOVE, move.to(), operands.register(constant), 0, 0);
    }
  }

  private void byShape(Node node) {
    String shape = Objects.requireNonNull(Op.shape(node.opcode));
    int[] values = new int[shape.length()];
    int input = 0;
    for (int position = 0; position < values.length; position++) {
      values[position] =
          switch (shape.charAt(position)) {
            case '-' -> 0;
            case 'P', 'R' ->
                position == 0 && node.kind != Kinds.VOID
                    ? node.register
                    : operands.register(node.inputs[input++]);
            case 'N' -> Bailout.unlessBelow(Op.OPERAND_LIMIT, (int) node.number);
            case 'S' -> operands.state(node.state);
            case 'O' -> symbols.indexOfObject(node.subject);
            case 'J' -> {
              switches.add(node);
              yield Bailout.unlessBelow(Op.OPERAND_LIMIT, switches.size() - 1);
            }
            default -> symbols.indexOf(node.subject);
          };
    }
    add(node.opcode, values[0], values[1], values[2], values[3]);
    if (node.opcode == Op.APPLY || node.opcode == Op.ASK) {
      add(Op.NATIVE, 0, symbols.indexOf(node.subject), 0, 0);
    }
  }

  private void call(Node node, Routine target) {
    add(
        node.opcode,
        Math.max(0, node.register),
        symbols.indexOf(target),
        (int) node.number,
        operands.state(node.state));
    String kinds = target.parameterKinds();
    for (int i = 0, slot = 0; i < kinds.length(); slot += Kinds.slots(kinds.charAt(i++))) {
      Node argument = node.inputs[i];
      add(
          argument.isReference() ? Op.ARGUMENT_REF : Op.ARGUMENT,
          operands.register(argument),
          slot,
          0,
          0);
    }
  }

  private void branch(Node node, int opcode, Object target) {
    jumps.put(size, target);
    add(
        opcode,
        operands.register(node.inputs[0]),
        node.inputs.length > 1 ? operands.register(node.inputs[1]) : 0,
        0,
        0);
  }

  private void jump(Block from, Block to, @Nullable Block following) {
    if (to == following) {
      return;
    }
    int head = starts[to.order];
    if (to.order <= from.order && head < size && Body.isBranch(Op.opcode(words[head]))) {
      // Repeating a loop's test at its end saves the jump on every trip but the last.
      long test = words[head];
      add(BranchParser.inverse(Op.opcode(test)), Op.a(test), Op.b(test), 0, head + 1);
    }
    jumps.put(size, to);
    add(Op.JUMP, 0, 0, 0, 0);
  }

  /** Tells whether jumps can skip a block. A join stays, or an empty loop would have no block. */
  private boolean isOnlyAJump(Block block) {
    return block.predecessors.size() == 1
        && block.nodes.size() == 1
        && block.nodes.get(0).opcode == Op.JUMP
        && Moves.into(block.successors.get(0), block, scratch).isEmpty();
  }

  private Block destination(Block block) {
    return isOnlyAJump(block) ? destination(block.successors.get(0)) : block;
  }

  private void resolveJumps() {
    IdentityHashMap<Snapshot, Integer> exits = new IdentityHashMap<>();
    for (Map.Entry<Integer, Object> jump : jumps.entrySet()) {
      int target;
      if (jump.getValue() instanceof Snapshot state) {
        Integer earlier = exits.putIfAbsent(state, size);
        target = earlier != null ? earlier : add(Op.EXIT, 0, 0, 0, state.index);
      } else {
        target = starts[((Block) jump.getValue()).order];
      }
      words[jump.getKey()] |= Op.word(0, 0, 0, 0, target);
    }
  }

  private JumpTable[] tables() {
    JumpTable[] tables = new JumpTable[switches.size()];
    for (int i = 0; i < tables.length; i++) {
      JumpTable bySuccessor = (JumpTable) Objects.requireNonNull(switches.get(i).subject);
      List<Block> successors = Objects.requireNonNull(switches.get(i).block).successors;
      int[] targets = bySuccessor.targets().clone();
      for (int k = 0; k < targets.length; k++) {
        targets[k] = starts[destination(successors.get(targets[k])).order];
      }
      tables[i] = new JumpTable(bySuccessor.keys(), targets);
    }
    return tables;
  }

  private int add(int opcode, int a, int b, int c, int d) {
    if (size == words.length) {
      words = Arrays.copyOf(words, Bailout.unlessBelow(Op.WIDE_LIMIT, 2 * size));
    }
    words[size] = Op.word(opcode, a, b, c, d);
    return size++;
  }
}
