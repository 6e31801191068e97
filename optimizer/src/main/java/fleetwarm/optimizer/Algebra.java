package fleetwarm.optimizer;

import static org.objectweb.asm.Opcodes.*;

import fleetwarm.runtime.code.Arithmetic;
import fleetwarm.runtime.model.Kinds;

/** Builds arithmetic, folding constants and applying the identities that hold for integers. */
final class Algebra {
  private Algebra() {}

  /** For a unary opcode, {@code right} is ignored. */
  static Node apply(Graph graph, Path path, int opcode, Node left, Node right) {
    boolean unary = Arithmetic.isUnary(opcode);
    boolean mayThrow = Arithmetic.isDivision(opcode) && !(right.isConstant() && right.number != 0);
    if (left.isConstant() && (unary || right.isConstant()) && !mayThrow) {
      return Node.constant(Arithmetic.apply(opcode, left.number, right.number));
    }
    if (mayThrow) {
      ExplicitChecks.divisor(path, right);
      return graph.guarded(path, new Node(opcode, Kinds.NARROW, left, right));
    }
    return switch (opcode) {
      // Frames hold ints sign-extended, so these are the same for ints and longs.
      case I2L -> left;
      case IAND, IOR, IXOR -> associative(graph, path, opcode + 1, left, right);
      case IADD, LADD, IMUL, LMUL, LAND, LOR, LXOR -> associative(graph, path, opcode, left, right);
      case INEG, LNEG -> apply(graph, path, opcode - INEG + ISUB, Node.constant(0), left);
      case ISUB, LSUB ->
          right.isConstant()
              ? associative(
                  graph,
                  path,
                  opcode - ISUB + IADD,
                  left,
                  Node.constant(Arithmetic.apply(opcode, 0, right.number)))
              : graph.pure(path, new Node(opcode, Kinds.NARROW, left, right));
      default ->
          graph.pure(
              path,
              unary
                  ? new Node(opcode, Kinds.NARROW, left)
                  : new Node(opcode, Kinds.NARROW, left, right));
    };
  }

  private static Node associative(Graph graph, Path path, int opcode, Node left, Node right) {
    if (left.isConstant()) {
      return associative(graph, path, opcode, right, left);
    }
    if (right.isConstant()) {
      boolean product = opcode == IMUL || opcode == LMUL;
      if (right.number == (product ? 1 : opcode == LAND ? -1 : 0)) {
        return left;
      }
      if (right.number == 0) {
        return right;
      }
      if (left.opcode == opcode && left.inputs[1].isConstant()) {
        long joined = Arithmetic.apply(opcode, left.inputs[1].number, right.number);
        return associative(graph, path, opcode, left.inputs[0], Node.constant(joined));
      }
    }
    return graph.pure(path, new Node(opcode, Kinds.NARROW, left, right));
  }
}
