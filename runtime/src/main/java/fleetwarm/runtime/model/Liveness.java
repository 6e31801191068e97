package fleetwarm.runtime.model;

import static org.objectweb.asm.Opcodes.*;

import java.util.Arrays;

/** Which locals the interpreter may still read from each instruction on, in handlers too. */
public final class Liveness {
  private static final int MAX_LONGS = 1 << 22;

  private final Body body;

  /** Longs for each instruction. A local has one bit as a primitive and one as a reference. */
  private final int width;

  private final long[] live;
  private boolean changed;

  /** The body must be one that {@link #fits}. */
  public Liveness(Body body) {
    this.body = body;
    this.width = width(body);
    this.live = new long[width * (body.instructions.length + 1)];
    long[] next = new long[width];
    do {
      changed = false;
      for (int pc = body.instructions.length - 1; pc >= 0; pc--) {
        update(pc, next);
      }
    } while (changed);
  }

  /** Tells whether a body is small enough to be analysed. */
  public static boolean fits(Body body) {
    return body.instructions.length + 1 < MAX_LONGS / width(body);
  }

  private static int width(Body body) {
    return body.locals / 32 + 1;
  }

  /**
   * Returns how a local will be read: as a primitive, a reference, or ({@code VOID}) not at all.
   */
  public char kindAt(int pc, int local) {
    long bits = live[pc * width + local / 32] >>> (2 * local) & 3;
    return bits == 0 ? Kinds.VOID : bits == 1 ? Kinds.NARROW : Kinds.REFERENCE;
  }

  private void update(int pc, long[] next) {
    int opcode = Body.opcode(body.instructions[pc]);
    int operand = Body.operand(body.instructions[pc]);
    Arrays.fill(next, 0);
    if (opcode == LOOKUPSWITCH) {
      for (int target : body.tables[operand].targets()) {
        include(target, next);
      }
    } else if (opcode == GOTO || Body.isBranch(opcode)) {
      include(operand, next);
    }
    if (opcode != GOTO && opcode != ATHROW && (opcode < LOOKUPSWITCH || opcode > RETURN)) {
      include(pc + 1, next);
    }
    switch (opcode) {
      case ISTORE, LSTORE, ASTORE -> next[operand / 32] &= ~(3L << (2 * operand));
      case ILOAD, LLOAD, IINC -> next[operand / 32] |= 1L << (2 * operand);
      case ALOAD -> next[operand / 32] |= 2L << (2 * operand);
      default -> {}
    }
    for (Body.Handler handler : body.handlers) {
      if (handler.covers(pc)) {
        include(handler.target(), next);
      }
    }
    for (int i = 0; i < width; i++) {
      changed |= live[pc * width + i] != next[i];
      live[pc * width + i] = next[i];
    }
  }

  private void include(int pc, long[] into) {
    for (int i = 0; i < width; i++) {
      into[i] |= live[pc * width + i];
    }
  }
}
