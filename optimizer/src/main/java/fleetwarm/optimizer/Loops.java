package fleetwarm.optimizer;

import static org.objectweb.asm.Opcodes.*;

import fleetwarm.runtime.model.Body;
import java.util.Arrays;
import java.util.BitSet;

/** The loops of a routine. A loop is the stretch from a head to the last jump back into it. */
final class Loops {
  private static final Loops NONE = new Loops(new int[0]);

  /** For each head, the last instruction of its loop; otherwise -1. */
  private final int[] ends;

  private Loops(int[] ends) {
    this.ends = ends;
  }

  static Loops of(Body body) {
    int[] code = body.instructions;
    Loops loops = NONE;
    for (int pc = 0; pc < code.length; pc++) {
      int opcode = Body.opcode(code[pc]);
      if (opcode == LOOKUPSWITCH) {
        for (int target : body.tables[Body.operand(code[pc])].targets()) {
          loops = loops.withJump(pc, target, code.length);
        }
      } else if (opcode == GOTO || Body.isBranch(opcode)) {
        loops = loops.withJump(pc, Body.operand(code[pc]), code.length);
      }
    }
    // An inner loop that reaches past the outer one's last jump still belongs to it.
    for (int head = 0; head < loops.ends.length; head++) {
      for (int inner = head + 1; inner <= loops.ends[head]; inner++) {
        loops.ends[head] = Math.max(loops.ends[head], loops.ends[inner]);
      }
    }
    return loops;
  }

  private Loops withJump(int from, int to, int length) {
    if (to > from) {
      return this;
    }
    Loops loops = this;
    if (loops == NONE) {
      loops = new Loops(new int[length]);
      Arrays.fill(loops.ends, -1);
    }
    loops.ends[to] = from;
    return loops;
  }

  boolean isHead(int pc) {
    return pc < ends.length && ends[pc] >= 0;
  }

  int end(int head) {
    return ends[head];
  }

  /** Returns the locals that a loop writes. */
  BitSet written(Body body, int head) {
    BitSet locals = new BitSet();
    for (int pc = head; pc <= ends[head]; pc++) {
      int opcode = Body.opcode(body.instructions[pc]);
      if (opcode == IINC || (opcode >= ISTORE && opcode <= ASTORE)) {
        locals.set(Body.operand(body.instructions[pc]));
      }
    }
    return locals;
  }
}
