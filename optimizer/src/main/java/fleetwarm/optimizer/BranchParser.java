package fleetwarm.optimizer;

import static org.objectweb.asm.Opcodes.*;

import fleetwarm.runtime.code.Arithmetic;
import fleetwarm.runtime.code.JumpTable;
import fleetwarm.runtime.code.Op;
import fleetwarm.runtime.model.Kinds;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Conditional jumps and switches: folds them, turns them into guards, or splits the path. */
final class BranchParser {
  /** Returned in place of the next instruction when the path does not go on from here. */
  static final int ENDED = -1;

  /** "Never seen" counts only after this many runs for each way out. */
  private static final int TRUSTED_RUNS = 8;

  /** What is added to each way's count, for the runs that the profile has not seen. */
  private static final float UNSEEN_RUNS = 0.5f;

  private static final float UNSEEN_RUNS_IF_FEW = 0.02f;

  private final Scope scope;
  private final Graph graph;
  private final RoutineParser flow;

  BranchParser(Scope scope, RoutineParser flow) {
    this.scope = scope;
    this.graph = scope.compilation.graph;
    this.flow = flow;
  }

  /** Returns the opcode that jumps exactly when the given one does not. */
  static int inverse(int opcode) {
    return opcode >= IFNULL ? opcode ^ 1 : ((opcode + 1) ^ 1) - 1;
  }

  /** Returns the instruction at which the path goes on. */
  int branch(Path path, int opcode, int target) {
    if (opcode >= IF_ACMPEQ) {
      Node right = opcode >= IFNULL ? Node.object(null) : path.pop(1);
      Node left = path.pop(1);
      Boolean same = scope.compilation.types.areSame(path, left, right);
      if (same != null) {
        return same == (opcode == IF_ACMPEQ || opcode == IFNULL) ? target : path.pc + 1;
      }
      return opcode >= IFNULL
          ? split(path, target, opcode, left)
          : split(path, target, opcode, left, right);
    }
    Node right = opcode <= IFLE ? Node.constant(0) : path.pop(1);
    Node left = path.pop(1);
    int test = opcode <= IFLE ? opcode - IFEQ + IF_ICMPEQ : opcode;
    if (opcode <= IFLE && left.opcode == LCMP) {
      right = left.inputs[1];
      left = left.inputs[0];
    }
    if (left == right || (left.isConstant() && right.isConstant())) {
      return Arithmetic.test(test, left.number, right.number) ? target : path.pc + 1;
    }
    return test >= IF_ICMPGT
        ? split(path, target, test - IF_ICMPGT + IF_ICMPLT, right, left)
        : split(path, target, test, left, right);
  }

  private int split(Path path, int target, int test, Node... operands) {
    int next = path.pc + 1;
    int taken = scope.body.branchCount(path.pc, true);
    int notTaken = scope.body.branchCount(path.pc, false);
    if (trusts(taken + notTaken, 2) && (taken == 0 || notTaken == 0)) {
      int exitWhen = taken == 0 ? test : inverse(test);
      Node subject = operands[0];
      graph.guarded(path, new Node(exitWhen, Kinds.VOID, operands));
      learn(path, inverse(exitWhen), subject);
      return taken == 0 ? next : target;
    }
    Node subject = operands[0];
    graph.end(path, new Node(test, Kinds.VOID, operands));
    float share = shareOf(taken, taken + notTaken, 2);
    Path jumping = path.fork(path.block.branch(), frequency(path, target, share));
    path.frequency = frequency(path, next, 1 - share);
    path.block = path.block.branch();
    learn(test == IFNONNULL ? jumping : path, test == IFNONNULL ? test : inverse(test), subject);
    flow.send(jumping, target);
    return next;
  }

  /** Notes what follows from a test that is true on a path. */
  private void learn(Path path, int test, Node subject) {
    if (test == IFNONNULL) {
      scope.compilation.types.learnNonNull(path, subject);
    }
  }

  /** Returns the instruction at which the path goes on, or {@link #ENDED}. */
  int table(Path path, int tableIndex) {
    JumpTable table = scope.body.tables[tableIndex];
    int[] targets = table.targets();
    Node key = path.pop(1);
    if (key.isConstant()) {
      return targets[table.indexOf((int) key.number)];
    }
    TreeMap<Integer, Integer> runsByTarget = new TreeMap<>();
    long total = 0;
    for (int i = 0; i < targets.length; i++) {
      int runs = scope.body.caseCount(tableIndex, i);
      runsByTarget.put(targets[i], runsByTarget.getOrDefault(targets[i], 0) + runs);
      total += runs;
    }
    // Until the code is emitted, this table's targets are indexes among the block's successors.
    int[] successors = new int[targets.length];
    List<Integer> order = new ArrayList<>(runsByTarget.keySet());
    for (int i = 0; i < targets.length; i++) {
      successors[i] = Collections.binarySearch(order, targets[i]);
    }
    boolean prune = trusts(total, targets.length);
    if (prune && runsByTarget.containsValue(0)) {
      path.guardState(); // One state for all the exits.
    }
    graph.end(
        path,
        new Node(Op.SWITCH, Kinds.VOID, key).subject(new JumpTable(table.keys(), successors)));
    for (Map.Entry<Integer, Integer> way : runsByTarget.entrySet()) {
      float share = shareOf(way.getValue(), total, order.size());
      Path next = path.fork(path.block.branch(), frequency(path, way.getKey(), share));
      if (prune && way.getValue() == 0) {
        graph.leave(next, Op.EXIT);
      } else {
        flow.send(next, way.getKey());
      }
    }
    return ENDED;
  }

  /** How often one of several ways is expected to be taken. */
  private float shareOf(long runs, long total, int ways) {
    float unseen = scope.compilation.betsOnFewRuns(scope) ? UNSEEN_RUNS_IF_FEW : UNSEEN_RUNS;
    return (runs + unseen) / (total + unseen * ways);
  }

  private boolean trusts(long runs, int ways) {
    return scope.compilation.betsOnProfile(scope) && runs >= (long) TRUSTED_RUNS * ways;
  }

  private float frequency(Path path, int target, float share) {
    float exit = flow.exitFrequency(path.pc, target);
    return exit >= 0 ? Math.min(exit, path.frequency) : path.frequency * share;
  }
}
