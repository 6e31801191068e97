package fleetwarm.runtime.code;

import static org.objectweb.asm.Opcodes.*;

/**
 * The JVM's arithmetic on values as frames hold them, for the interpreter, the executor and
 * constant folding alike. The frequent operations have methods of their own, so that a loop which
 * has already dispatched on the opcode need not do so again. Division by zero throws the host's
 * exception. Of two NaNs, a sum or product takes the right one, as the stock interpreter does.
 */
public final class Arithmetic {
  /** For the conditions LE, GT, GE, LT, NE and EQ, whether each holds for more, equal and less. */
  private static final int OUTCOMES = 0b011_100_110_001_101_010;

  private Arithmetic() {}

  public static boolean isArithmetic(int opcode) {
    return opcode >= IADD && opcode <= DCMPG && opcode != IINC;
  }

  public static boolean isUnary(int opcode) {
    return (opcode >= INEG && opcode <= DNEG) || (opcode >= I2L && opcode <= I2S);
  }

  /** Tells whether an opcode throws for a zero on its right. */
  public static boolean isDivision(int opcode) {
    return opcode == IDIV || opcode == LDIV || opcode == IREM || opcode == LREM;
  }

  /** Returns the slots that the first operand takes. */
  public static int leftSlots(int opcode) {
    return switch (opcode) {
      case I2L, I2F, I2D, F2I, F2L, F2D, I2B, I2C, I2S, FCMPL, FCMPG -> 1;
      case L2I, L2F, L2D, D2I, D2L, D2F, LCMP, DCMPL, DCMPG -> 2;
      default -> 1 + (opcode & 1);
    };
  }

  /** Returns the slots that the second operand takes, if there is one. */
  public static int rightSlots(int opcode) {
    return isUnary(opcode) ? 0 : opcode >= ISHL && opcode <= LUSHR ? 1 : leftSlots(opcode);
  }

  public static int resultSlots(int opcode) {
    return switch (opcode) {
      case I2L, I2D, L2D, F2L, F2D, D2L -> 2;
      default -> opcode > IINC ? 1 : leftSlots(opcode);
    };
  }

  /** Applies any arithmetic opcode. A unary one ignores {@code b}. */
  public static long apply(int opcode, long a, long b) {
    return switch (opcode) {
      case IADD -> iadd(a, b);
      case ISUB -> isub(a, b);
      case IMUL -> imul(a, b);
      case IDIV -> idiv(a, b);
      case IREM -> irem(a, b);
      case ISHL -> ishl(a, b);
      case ISHR -> ishr(a, b);
      case IUSHR -> iushr(a, b);
      case INEG -> isub(0, a);
      case LADD -> ladd(a, b);
      case LSUB -> lsub(a, b);
      case LMUL -> lmul(a, b);
      case LDIV -> ldiv(a, b);
      case LREM -> lrem(a, b);
      case LSHL -> lshl(a, b);
      case LSHR -> lshr(a, b);
      case LUSHR -> lushr(a, b);
      case LNEG -> lsub(0, a);
      case IAND, LAND -> and(a, b);
      case IOR, LOR -> or(a, b);
      case IXOR, LXOR -> xor(a, b);
      case I2L -> a;
      case L2I -> l2i(a);
      case I2B -> (byte) a;
      case I2C -> (char) a;
      case I2S -> (short) a;
      case LCMP -> Long.compare(a, b);
      default -> floating(opcode, a, b);
    };
  }

  private static long floating(int opcode, long a, long b) {
    return switch (opcode) {
      case FADD -> NaNs.settle(asFloat(a) + asFloat(b), b, a);
      case FSUB -> NaNs.settle(asFloat(a) - asFloat(b), a, b);
      case FMUL -> NaNs.settle(asFloat(a) * asFloat(b), b, a);
      case FDIV -> NaNs.settle(asFloat(a) / asFloat(b), a, b);
      case FREM -> NaNs.settle(asFloat(a) % asFloat(b), a, b);
      case FNEG -> a ^ Integer.MIN_VALUE;
      case DADD -> dadd(a, b);
      case DSUB -> dsub(a, b);
      case DMUL -> dmul(a, b);
      case DDIV -> NaNs.settle(asDouble(a) / asDouble(b), a, b);
      case DREM -> NaNs.settle(asDouble(a) % asDouble(b), a, b);
      case DNEG -> a ^ Long.MIN_VALUE;
      case I2F, L2F -> bits((float) a);
      case I2D, L2D -> bits((double) a);
      case F2I -> (int) asFloat(a);
      case F2L -> (long) asFloat(a);
      case F2D -> bits((double) asFloat(a));
      case D2I -> (int) asDouble(a);
      case D2L -> (long) asDouble(a);
      case D2F -> bits((float) asDouble(a));
      case FCMPL, FCMPG -> compare(asFloat(a), asFloat(b), opcode == FCMPL ? -1 : 1);
      case DCMPL, DCMPG -> compare(asDouble(a), asDouble(b), opcode == DCMPL ? -1 : 1);
      default -> throw new IllegalArgumentException("not arithmetic: " + opcode);
    };
  }

  /** Evaluates one of the six {@code IF_ICMP} conditions, on ints or longs. */
  public static boolean test(int opcode, long a, long b) {
    return (OUTCOMES >> (3 * (opcode - IF_ICMPEQ) + (a < b ? 0 : a == b ? 1 : 2)) & 1) != 0;
  }

  private static long compare(double a, double b, int unordered) {
    return a < b ? -1 : a > b ? 1 : a == b ? 0 : unordered;
  }

  public static float asFloat(long bits) {
    return Float.intBitsToFloat((int) bits);
  }

  public static double asDouble(long bits) {
    return Double.longBitsToDouble(bits);
  }

  public static long bits(float value) {
    return Float.floatToRawIntBits(value);
  }

  public static long bits(double value) {
    return Double.doubleToRawLongBits(value);
  }

  public static long iadd(long a, long b) {
    return (int) (a + b);
  }

  public static long isub(long a, long b) {
    return (int) (a - b);
  }

  public static long imul(long a, long b) {
    return (int) (a * b);
  }

  public static long idiv(long a, long b) {
    return (int) a / (int) b;
  }

  public static long irem(long a, long b) {
    return (int) a % (int) b;
  }

  public static long ishl(long a, long b) {
    return l2i(a << (b & 31));
  }

  public static long ishr(long a, long b) {
    return (int) a >> (int) b;
  }

  public static long iushr(long a, long b) {
    int shifted = (int) a >>> (int) b;
    return shifted;
  }

  public static long ladd(long a, long b) {
    return a + b;
  }

  public static long lsub(long a, long b) {
    return a - b;
  }

  public static long lmul(long a, long b) {
    return a * b;
  }

  public static long ldiv(long a, long b) {
    return a / b;
  }

  public static long lrem(long a, long b) {
    return a % b;
  }

  public static long lshl(long a, long b) {
    return a << (int) b;
  }

  public static long lshr(long a, long b) {
    return a >> (int) b;
  }

  public static long lushr(long a, long b) {
    return a >>> (int) b;
  }

  public static long xor(long a, long b) {
    return a ^ b;
  }

  public static long dadd(long a, long b) {
    return NaNs.settle(asDouble(a) + asDouble(b), b, a);
  }

  public static long dsub(long a, long b) {
    return NaNs.settle(asDouble(a) - asDouble(b), a, b);
  }

  public static long dmul(long a, long b) {
    return NaNs.settle(asDouble(a) * asDouble(b), b, a);
  }

  public static long and(long a, long b) {
    return a & b;
  }

  public static long or(long a, long b) {
    return a | b;
  }

  public static long l2i(long a) {
    return (int) a;
  }
}
