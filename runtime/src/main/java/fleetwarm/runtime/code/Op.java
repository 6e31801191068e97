package fleetwarm.runtime.code;

import static org.objectweb.asm.Opcodes.*;

import org.jspecify.annotations.Nullable;

/**
 * The instruction set of optimized code.
 *
 * <p>An instruction is one long: an opcode and the operands a, b, c (12 bits each) and d (20 bits).
 * Arithmetic, array accesses and comparisons keep their JVM opcodes. Whatever would throw in the
 * interpreter exits to the frame state in d instead, and the interpreter throws it.
 *
 * <p>An opcode's shape has a letter for each operand, and drives the codec, its checks and the
 * printer: P and R are a primitive and a reference register, N a number, S a frame state, T a jump
 * target, J a jump table, and M, F, X, L, O a symbol for a module, field, routine, literal or
 * object.
 */
public final class Op {
  public static final int MOVE = 1;
  public static final int MOVE_REF = 2;
  public static final int LOAD_OBJECT = 3;
  public static final int LOAD_LITERAL = 4;
  public static final int GET_FIELD = 5;
  public static final int GET_FIELD_REF = 6;
  public static final int PUT_FIELD = 7;
  public static final int PUT_FIELD_REF = 8;
  public static final int GET_STATIC = 9;
  public static final int GET_STATIC_REF = 10;

  /** Exits instead of writing where the write would end a constant. */
  public static final int PUT_STATIC = 11;

  public static final int PUT_STATIC_REF = 12;
  public static final int NEW_OBJECT = 13;
  public static final int NEW_ARRAY = 14;
  public static final int ARRAY_LENGTH = 15;
  public static final int INSTANCE_OF = 16;
  public static final int CHECK_CAST = 17;
  public static final int CHECK_NULL = 18;

  /** Gives the class of an object that is not null. */
  public static final int TYPE_OF = 19;

  /** An initialization barrier. The number is how deep its routine was inlined. */
  public static final int INITIALIZE = 20;

  /** Calls a known routine, initializing its module if it is static. Arguments follow. */
  public static final int CALL = 21;

  public static final int CALL_VIRTUAL = 22;

  /** Passes a register in the numbered slot of the call before it. */
  public static final int ARGUMENT = 23;

  public static final int ARGUMENT_REF = 24;

  /** Applies the native function in the {@link #NATIVE} that follows. */
  public static final int APPLY = 25;

  /** Asks the native query in the {@link #NATIVE} that follows; c is a register of either kind. */
  public static final int ASK = 26;

  public static final int NATIVE = 27;
  public static final int JUMP = 28;
  public static final int SWITCH = 29;
  public static final int RETURN_PRIM = 30;
  public static final int RETURN_REF = 31;

  /** Leaves for the interpreter because the profile guessed wrong. */
  public static final int EXIT = 32;

  /** Leaves for the interpreter to do what optimized code never does, such as throwing. */
  public static final int HAND_OVER = 33;

  // The two natives that text handling spends most of its calls on.
  public static final int STRING_LENGTH = 34;
  public static final int STRING_CHAR = 35;

  /** Operands a, b and c stay below this. */
  public static final int OPERAND_LIMIT = 1 << 12;

  /** Operand d stays below this. */
  public static final int WIDE_LIMIT = 1 << 20;

  private Op() {}

  public static long word(int opcode, int a, int b, int c, int d) {
    return opcode | (long) a << 8 | (long) b << 20 | (long) c << 32 | (long) d << 44;
  }

  public static int opcode(long word) {
    return (int) word & 0xFF;
  }

  public static int a(long word) {
    return (int) (word >>> 8) & 0xFFF;
  }

  public static int b(long word) {
    return (int) word >>> 20;
  }

  public static int c(long word) {
    return (int) (word >>> 32) & 0xFFF;
  }

  public static int d(long word) {
    return (int) (word >>> 44);
  }

  /** Returns operand a, b, c or d by its position. */
  public static int operand(long word, int position) {
    return position == 3 ? d(word) : (int) (word >>> (8 + 12 * position)) & 0xFFF;
  }

  /** Returns the four letters for an opcode's operands, '-' for an unused one; null if unknown. */
  public static @Nullable String shape(int opcode) {
    return switch (opcode) {
      case MOVE -> "PP--";
      case MOVE_REF -> "RR--";
      case LOAD_OBJECT -> "RO--";
      case LOAD_LITERAL -> "RL--";
      case GET_FIELD, PUT_FIELD -> "PRNS";
      case GET_FIELD_REF, PUT_FIELD_REF -> "RRNS";
      case GET_STATIC -> "PF--";
      case GET_STATIC_REF -> "RF--";
      case PUT_STATIC -> "PF-S";
      case PUT_STATIC_REF -> "RF-S";
      case NEW_OBJECT -> "RM-S";
      case NEW_ARRAY -> "RMPS";
      case ARRAY_LENGTH, STRING_LENGTH -> "PR-S";
      case INSTANCE_OF -> "PRM-";
      case CHECK_CAST -> "RM-S";
      case CHECK_NULL -> "R--S";
      case TYPE_OF -> "RR-S";
      case INITIALIZE -> "-MNS";
      case CALL, CALL_VIRTUAL -> "PXNS";
      case ARGUMENT -> "PN--";
      case ARGUMENT_REF -> "RN--";
      case APPLY, IDIV, IREM, LDIV, LREM -> "PPPS";
      case ASK, STRING_CHAR -> "PRPS";
      case NATIVE -> "-X--";
      case JUMP -> "---T";
      case SWITCH -> "PJ--";
      case RETURN_PRIM -> "P---";
      case RETURN_REF -> "R---";
      case EXIT, HAND_OVER -> "---S";
      case IALOAD, LALOAD, FALOAD, DALOAD, BALOAD, CALOAD, SALOAD -> "PRPS";
      case IASTORE, LASTORE, FASTORE, DASTORE, BASTORE, CASTORE, SASTORE -> "PRPS";
      case AALOAD, AASTORE -> "RRPS";
      case IF_ICMPEQ, IF_ICMPNE, IF_ICMPLT, IF_ICMPGE -> "PP-T";
      case IF_ACMPEQ, IF_ACMPNE -> "RR-T";
      case IFNULL, IFNONNULL -> "R--T";
      default ->
          !Arithmetic.isArithmetic(opcode) ? null : Arithmetic.isUnary(opcode) ? "PP--" : "PPP-";
    };
  }

  public static boolean isArgument(int opcode) {
    return opcode == ARGUMENT || opcode == ARGUMENT_REF;
  }

  /** Tells whether control never goes on to the next instruction. */
  public static boolean endsFlow(int opcode) {
    return opcode >= JUMP && opcode <= HAND_OVER;
  }
}
