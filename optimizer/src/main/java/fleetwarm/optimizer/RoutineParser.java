package fleetwarm.optimizer;

import static org.objectweb.asm.Opcodes.*;

import fleetwarm.runtime.code.Code;
import fleetwarm.runtime.code.Op;
import fleetwarm.runtime.model.Body;
import fleetwarm.runtime.model.Kinds;
import fleetwarm.runtime.model.Liveness;
import fleetwarm.runtime.model.Routine;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Follows the control flow of one scope.
 *
 * <p>javac lays code out so that all jumps but those of loops go forward. So paths wait at their
 * targets, the lowest target goes next, and by then every path into it has arrived. Exception
 * handlers are never parsed: whatever throws goes on in the interpreter.
 *
 * <p>Code that is entered in an inner loop later jumps back to an outer head that it never passed.
 * Such a path waits for another round, which parses the outer loop whole.
 */
final class RoutineParser {
  private static final int MAX_ROUNDS = 16;
  private static final float TRIPS_GUESSED = 8;

  private final Scope scope;
  private final Graph graph;
  private final Loops loops;
  private final InstructionParser instructions;
  private final BranchParser branches;
  private final TreeMap<Integer, List<Path>> waiting = new TreeMap<>();
  private final TreeMap<Integer, List<Path>> nextRounds = new TreeMap<>();
  private final List<Head> heads = new ArrayList<>();
  private final List<Path> returns = new ArrayList<>();
  private int firstWaiting = Integer.MAX_VALUE;

  /** A loop's head in this round, with the slots as they were on its first pass. */
  private record Head(int pc, Block block, @Nullable Node[] slots, float entryFrequency) {}

  RoutineParser(Scope scope) {
    this.scope = scope;
    this.graph = scope.compilation.graph;
    this.loops = Loops.of(scope.body);
    this.instructions = new InstructionParser(scope);
    this.branches = new BranchParser(scope, this);
  }

  static void parseRoot(Compilation compilation, Routine routine, int loopPc) {
    Body body = compilation.facts.dependOnBody(routine);
    if (body == null) {
      throw new Bailout("damaged bytecode");
    }
    Scope scope = new Scope(compilation, routine, body, null);
    Path path = new Path(scope, new Block(null));
    compilation.graph.place(path.block);
    path.pc = Math.max(loopPc, 0);
    path.frequency = 1;
    for (int slot = 0; slot < body.locals; slot++) {
      char kind = compilation.liveness(body).kindAt(path.pc, slot);
      if (kind != Kinds.VOID) {
        Node parameter = new Node(Node.PARAMETER, kind).number(slot);
        parameter.nonNull =
            slot == 0 && !routine.isStatic() && !routine.isFactory() && loopPc == Code.CALL_ENTRY;
        path.slots[slot] = parameter;
        compilation.graph.parameters.add(parameter);
      }
    }
    new RoutineParser(scope).parse(path);
  }

  /**
   * Returns the path on which an inlined routine returns, with the result in slot 0, if it does.
   */
  @Nullable Path parse(Path entry) {
    follow(entry);
    for (int round = 0; !waiting.isEmpty() || !nextRounds.isEmpty(); ) {
      if (waiting.isEmpty()) {
        Bailout.unlessBelow(MAX_ROUNDS, ++round);
        heads.clear();
        follow(graph.merge(nextRounds.pollLastEntry().getValue()));
      } else {
        List<Path> arrived = waiting.pollFirstEntry().getValue();
        firstWaiting = waiting.isEmpty() ? Integer.MAX_VALUE : waiting.firstKey();
        follow(graph.merge(arrived));
      }
    }
    return returns.isEmpty() ? null : graph.merge(returns);
  }

  /** Parses until the path ends, or has to wait for others. */
  private void follow(Path path) {
    int[] code = scope.body.instructions;
    graph.place(path.block);
    while (path.pc < firstWaiting) {
      if (loops.isHead(path.pc)) {
        enterLoop(path);
      }
      scope.compilation.steps++;
      path.spBefore = path.sp;
      int opcode = Body.opcode(code[path.pc]);
      int operand = Body.operand(code[path.pc]);
      int next;
      if (opcode == GOTO) {
        next = operand;
      } else if (Body.isBranch(opcode)) {
        next = branches.branch(path, opcode, operand);
      } else if (opcode == LOOKUPSWITCH) {
        next = branches.table(path, operand);
      } else if (opcode >= IRETURN && opcode <= RETURN) {
        leave(path, opcode);
        return;
      } else {
        next = instructions.parse(path, opcode, operand) ? path.pc + 1 : BranchParser.ENDED;
      }
      if (next <= path.pc) {
        if (next != BranchParser.ENDED) {
          send(path, next);
        }
        return;
      }
      path.pc = next;
    }
    await(waiting, path);
  }

  /** Sends a path to a jump's target, where it is taken up later. */
  void send(Path path, int target) {
    boolean backward = target <= path.pc;
    path.pc = target;
    if (!backward) {
      await(waiting, path);
      return;
    }
    for (Head head : heads) {
      if (head.pc == target && head.block.dominates(path.block)) {
        closeLoop(path, head);
        return;
      }
    }
    await(nextRounds, path);
  }

  /** Returns how often a jump's loop is entered, if the jump leaves it; otherwise -1. */
  float exitFrequency(int from, int to) {
    for (Head head : heads) {
      int end = loops.end(head.pc);
      if (head.pc <= from && from <= end && (to > end || to < head.pc)) {
        return head.entryFrequency;
      }
    }
    return -1;
  }

  private void await(Map<Integer, List<Path>> queue, Path path) {
    List<Path> paths = queue.get(path.pc);
    if (paths == null) {
      paths = new ArrayList<>();
      queue.put(path.pc, paths);
    }
    paths.add(path);
    if (!waiting.isEmpty()) {
      firstWaiting = waiting.firstKey();
    }
  }

  private void enterLoop(Path path) {
    Block block = new Block(path.block);
    graph.jump(path, block);
    graph.place(block);
    BitSet written = loops.written(scope.body, path.pc);
    Liveness liveness = scope.compilation.liveness(scope.body);
    for (int local = 0; local < scope.body.locals; local++) {
      if (liveness.kindAt(path.pc, local) == Kinds.VOID) {
        path.slots[local] = null;
      } else if (written.get(local)) {
        path.slots[local] = Graph.phi(block, path.slot(local));
      }
    }
    heads.add(new Head(path.pc, block, Arrays.copyOf(path.slots, path.sp), path.frequency));
    path.block = block;
    path.frequency *= TRIPS_GUESSED;
    path.restart = null;
    graph.forgetMemory(path);
  }

  private void closeLoop(Path path, Head head) {
    for (int slot = 0; slot < head.slots.length; slot++) {
      Node first = head.slots[slot];
      if (first != null && first.opcode == Node.PHI && first.block == head.block) {
        first.inputs = Arrays.copyOf(first.inputs, first.inputs.length + 1);
        first.inputs[first.inputs.length - 1] = path.slot(slot);
      } else if (first != null && !Node.same(first, path.slots[slot])) {
        throw new Bailout("a loop that javac would not write");
      }
    }
    graph.jump(path, head.block);
  }

  private void leave(Path path, int opcode) {
    Node result = opcode == RETURN ? Node.constant(0) : path.pop(opcode == LRETURN ? 2 : 1);
    if (scope.depth == 0) {
      graph.end(
          path, new Node(opcode == ARETURN ? Op.RETURN_REF : Op.RETURN_PRIM, Kinds.VOID, result));
    } else {
      path.slots[0] = result;
      path.sp = 1;
      returns.add(path);
    }
  }
}
