package fleetwarm.runtime.model;

import static org.objectweb.asm.Opcodes.*;

import fleetwarm.runtime.exec.OperandStack;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Which instruction has pushed each operand. Like HotSpot, it follows no jump backwards. */
final class Origins {
  /** For a caught exception, and where paths disagree. */
  static final int UNKNOWN = -1;

  private final Body body;
  private final ConstantPool pool;

  /** The origins of the operands before each instruction. */
  private final int[] @Nullable [] stacks;

  /** A bit for each of the first locals that some path has written by then, handlers aside. */
  private final long[] written;

  Origins(Body body, ConstantPool pool, int lastPc) {
    this.body = body;
    this.pool = pool;
    stacks = new int[lastPc + 1][];
    written = new long[lastPc + 1];
    stacks[0] = new int[0];
    for (Body.Handler handler : body.handlers) {
      reach(0, handler.target(), new int[] {UNKNOWN});
    }
    for (int pc = 0; pc < lastPc; pc++) {
      int[] before = stacks[pc];
      if (before != null) {
        step(pc, before);
      }
    }
  }

  /** Of the operand that has so many slots above it. */
  int of(int pc, int depth) {
    int[] stack = stacks[pc];
    return stack == null ? UNKNOWN : stack[stack.length - 1 - depth];
  }

  boolean mayBeWritten(int pc, int slot) {
    return slot >= Long.SIZE || (written[pc] >>> slot & 1) != 0;
  }

  private void step(int pc, int[] before) {
    int opcode = Body.opcode(body.instructions[pc]);
    int operand = Body.operand(body.instructions[pc]);
    if (opcode == ATHROW || (opcode >= IRETURN && opcode <= RETURN)) {
      return;
    }
    int[] after = after(pc, opcode, operand, before);
    if (opcode == LOOKUPSWITCH) {
      for (int target : body.tables[operand].targets()) {
        reach(pc, target, after);
      }
    } else {
      reach(pc, opcode == GOTO ? operand : pc + 1, after);
      if (Body.isBranch(opcode)) {
        reach(pc, operand, after);
      }
    }
  }

  private int[] after(int pc, int opcode, int operand, int[] before) {
    int[] stack = Arrays.copyOf(before, before.length + 2);
    if (opcode >= DUP && opcode <= SWAP) {
      return Arrays.copyOf(stack, OperandStack.shuffle(opcode, stack, before.length));
    }
    Operands operands = Operands.of(opcode, operand, pool);
    int kept = before.length - operands.popped();
    Arrays.fill(stack, kept, stack.length, pc);
    return Arrays.copyOf(stack, kept + operands.pushed());
  }

  private void reach(int from, int target, int[] arriving) {
    if (target <= from || target >= stacks.length) {
      return;
    }
    int[] known = stacks[target];
    int[] merged = arriving.clone();
    for (int i = 0; known != null && i < merged.length; i++) {
      merged[i] = known[i] == merged[i] ? merged[i] : UNKNOWN;
    }
    stacks[target] = merged;
    int opcode = Body.opcode(body.instructions[from]);
    int slot = Body.operand(body.instructions[from]);
    boolean store = opcode >= ISTORE && opcode <= ASTORE && slot < Long.SIZE;
    written[target] |= written[from] | (store ? 1L << slot : 0);
  }
}
