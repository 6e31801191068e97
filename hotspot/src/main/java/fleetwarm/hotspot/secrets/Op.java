package fleetwarm.hotspot.secrets;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.tree.AbstractInsnNode;

/** A node of a method's graph of values. It holds no class, and so can be kept. */
final class Op {
  enum Form {
    /** The caller gives its value, or the value is a literal. It is never evaluated. */
    INPUT,
    /** Private if any of its inputs is: arithmetic, a comparison, or what controls a block. */
    DEPENDENT,
    /** One of its inputs, as chosen by its control. */
    CHOICE,
    /** An instruction that touches the heap, calls or returns. */
    INSTRUCTION
  }

  static final Op[] NONE = {};

  final int index;
  final Form form;
  final @Nullable AbstractInsnNode instruction;
  Op[] inputs = NONE;

  /** Private if private data decides whether this is reached, or which input it chooses. */
  @Nullable Op control;

  /** Whether the method goes on after an exception from this instruction. */
  boolean isGuarded;

  Op(int index, Form form, @Nullable AbstractInsnNode instruction) {
    this.index = index;
    this.form = form;
    this.instruction = instruction;
  }

  void addInput(Op input) {
    inputs = Arrays.copyOf(inputs, inputs.length + 1);
    inputs[inputs.length - 1] = input;
  }
}
