package fleetwarm.optimizer;

import static org.objectweb.asm.Opcodes.*;

import fleetwarm.runtime.code.Op;
import fleetwarm.runtime.model.Kinds;

/**
 * Tests an operand ahead of an instruction that the profile has seen throw. Elsewhere the check is
 * left to the host, where passing it is free but failing it costs microseconds.
 */
final class ExplicitChecks {
  private ExplicitChecks() {}

  /** {@code lengthOpcode} gives the length of the array or string. */
  static void index(Path path, int lengthOpcode, Node indexed, Node index) {
    if (hasThrown(path)) {
      Graph graph = path.scope.compilation.graph;
      Node length = graph.guarded(path, new Node(lengthOpcode, Kinds.NARROW, indexed));
      handOverIf(path, IF_ICMPLT, index, Node.constant(0));
      handOverIf(path, IF_ICMPGE, index, length);
    }
  }

  static void divisor(Path path, Node divisor) {
    if (hasThrown(path)) {
      handOverIf(path, IF_ICMPEQ, divisor, Node.constant(0));
    }
  }

  private static boolean hasThrown(Path path) {
    return path.scope.body.hasThrown(path.pc);
  }

  private static void handOverIf(Path path, int test, Node left, Node right) {
    Graph graph = path.scope.compilation.graph;
    path.guardState();
    graph.end(path, new Node(test, Kinds.VOID, left, right));
    graph.leave(path.fork(path.block.branch(), 0), Op.HAND_OVER);
    path.block = path.block.branch();
    graph.place(path.block);
  }
}
