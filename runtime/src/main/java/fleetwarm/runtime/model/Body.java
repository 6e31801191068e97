package fleetwarm.runtime.model;

import fleetwarm.runtime.code.JumpTable;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;

/**
 * A routine's decoded bytecode, and the profile that the interpreter gathers on it.
 *
 * <p>An instruction is one int: a JVM opcode in the low byte and a signed operand above it. The
 * short and wide forms are gone, floats use the opcodes of ints and doubles those of longs wherever
 * only the size matters, and a jump names an instruction's index. {@code SIPUSH} and the three
 * {@code xCONST_0} push their operand, {@code IINC} finds its increment in a following {@code NOP},
 * {@code INVOKEVIRTUAL} also stands for interface calls, and {@code INVOKESTATIC} for dynamic ones.
 */
public final class Body {
  /** Stands in the profile of a call that has seen more than two receiver types. */
  private static final Object MANY = new Object();

  public final int[] instructions;
  public final int locals;
  public final int slots;
  public final JumpTable[] tables;
  public final Handler[] handlers;

  /** How often each conditional jump fell through and was taken, side by side. */
  private final char[] branchCounts;

  private final char[][] caseCounts;
  private @Nullable Object @Nullable [] receivers;
  private boolean @Nullable [] thrown;

  /** Catches, from {@code start} up to {@code end}, the named type, or everything if it is null. */
  public record Handler(int start, int end, int target, @Nullable String type) {
    public boolean covers(int pc) {
      return start <= pc && pc < end;
    }
  }

  Body(
      int[] instructions,
      int locals,
      int slots,
      JumpTable[] tables,
      Handler[] handlers,
      boolean branches) {
    this.instructions = instructions;
    this.locals = locals;
    this.slots = slots;
    this.tables = tables;
    this.handlers = handlers;
    this.branchCounts = new char[branches ? 2 * instructions.length : 0];
    this.caseCounts = new char[tables.length][];
    for (int i = 0; i < tables.length; i++) {
      caseCounts[i] = new char[tables[i].targets().length];
    }
  }

  public static int opcode(int instruction) {
    return instruction & 0xFF;
  }

  public static int operand(int instruction) {
    return instruction >> 8;
  }

  /** Tells whether an opcode is a conditional jump. */
  public static boolean isBranch(int opcode) {
    return (opcode >= Opcodes.IFEQ && opcode <= Opcodes.IF_ACMPNE)
        || opcode == Opcodes.IFNULL
        || opcode == Opcodes.IFNONNULL;
  }

  /** Returns where an exception of the given type thrown at {@code pc} is caught, or -1. */
  public int handlerFor(int pc, GuestModule thrown) {
    for (Handler handler : handlers) {
      if (handler.covers(pc) && (handler.type == null || thrown.extendsNamed(handler.type))) {
        return handler.target;
      }
    }
    return -1;
  }

  /** Counts a conditional jump, and returns {@code taken}. */
  public boolean countBranch(int pc, boolean taken, int weight) {
    int index = 2 * pc + (taken ? 1 : 0);
    // Halves both counts at the limit, with no branch for the host's compiler to bet against.
    int count = increased(branchCounts[index], weight);
    int full = count >> Character.SIZE;
    branchCounts[index] = (char) (count >> full);
    branchCounts[index ^ 1] = (char) ((branchCounts[index ^ 1] + full) >> full);
    return taken;
  }

  /** Whatever the weight, "never seen" becomes "seen". */
  private static int increased(int count, int weight) {
    return count + (weight | (count - 1) >>> 31);
  }

  public int branchCount(int pc, boolean taken) {
    return branchCounts[2 * pc + (taken ? 1 : 0)];
  }

  public void setBranchCounts(int pc, char notTaken, char taken) {
    branchCounts[2 * pc] = notTaken;
    branchCounts[2 * pc + 1] = taken;
  }

  public void countCase(int table, int index, int weight) {
    char[] counts = caseCounts[table];
    counts[index] = (char) increased(counts[index], weight);
    if (counts[index] == Character.MAX_VALUE) {
      for (int i = 0; i < counts.length; i++) {
        counts[i] = (char) ((counts[i] + 1) / 2); // "Seen" stays "seen".
      }
    }
  }

  public int caseCount(int table, int index) {
    return caseCounts[table][index];
  }

  public void noteThrow(int pc) {
    if (thrown == null) {
      thrown = new boolean[instructions.length];
    }
    thrown[pc] = true;
  }

  public boolean hasThrown(int pc) {
    boolean[] seen = thrown;
    return seen != null && seen[pc];
  }

  public void countReceiver(int pc, GuestModule type) {
    if (receivers == null) {
      receivers = new Object[2 * instructions.length];
    }
    @Nullable Object[] seen = receivers;
    if (seen[2 * pc] == null) {
      seen[2 * pc] = type;
    } else if (seen[2 * pc] != type && seen[2 * pc + 1] != type) {
      seen[2 * pc + 1] = seen[2 * pc + 1] == null ? type : MANY;
    }
  }

  /** Returns the one or two receiver types that a call has seen, or none if it saw more. */
  public GuestModule[] receiversAt(int pc) {
    @Nullable Object[] seen = receivers;
    if (seen != null && seen[2 * pc] instanceof GuestModule first) {
      Object other = seen[2 * pc + 1];
      if (other == null) {
        return new GuestModule[] {first};
      } else if (other instanceof GuestModule second) {
        return new GuestModule[] {first, second};
      }
    }
    return new GuestModule[0];
  }
}
