package fleetwarm.runtime.exec;

import static org.objectweb.asm.Opcodes.*;

/** The JVM's {@code DUP} and {@code SWAP} family, on any array of slots. */
public final class OperandStack {
  private OperandStack() {}

  /**
   * Rearranges the top of {@code slots}, and returns the new first free slot. {@code SWAP} uses
   * that slot as scratch space.
   */
  public static int shuffle(int opcode, Object slots, int sp) {
    int copied = opcode >= DUP2 && opcode != SWAP ? 2 : 1;
    int moved = opcode == SWAP ? 2 : copied + (opcode - DUP) % 3;
    System.arraycopy(slots, sp - moved, slots, sp - moved + copied, moved);
    System.arraycopy(slots, sp, slots, sp - moved, copied);
    return opcode == SWAP ? sp : sp + copied;
  }
}
