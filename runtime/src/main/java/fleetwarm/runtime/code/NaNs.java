package fleetwarm.runtime.code;

import static fleetwarm.runtime.code.Arithmetic.asDouble;
import static fleetwarm.runtime.code.Arithmetic.asFloat;
import static fleetwarm.runtime.code.Arithmetic.bits;

/**
 * Chooses the bits of a NaN, which Java leaves open and a guest can read. Left to the host, they
 * change when its JIT swaps two operands, and from one processor to another. The rule is that of
 * x86: the first operand that is a NaN, made quiet, or else the NaN with the sign bit set.
 */
public final class NaNs {
  private static final long DOUBLE_QUIET = 1L << 51;
  private static final long FLOAT_QUIET = 1L << 22;

  private NaNs() {}

  /** Returns the bits of an operation's result, given those of its operands. */
  public static long settle(double result, long first, long second) {
    return Double.isNaN(result) ? ofDoubles(first, second) : bits(result);
  }

  static long settle(float result, long first, long second) {
    if (!Float.isNaN(result)) {
      return bits(result);
    }
    return FLOAT_QUIET
        | (Float.isNaN(asFloat(first))
            ? first
            : Float.isNaN(asFloat(second)) ? second : bits(Float.NEGATIVE_INFINITY));
  }

  private static long ofDoubles(long first, long second) {
    return DOUBLE_QUIET
        | (Double.isNaN(asDouble(first))
            ? first
            : Double.isNaN(asDouble(second)) ? second : bits(Double.NEGATIVE_INFINITY));
  }
}
