package fleetwarm.optimizer;

/** The routine cannot be compiled this way. The interpreter goes on running it. */
final class Bailout extends RuntimeException {
  Bailout(String reason) {
    super(reason, null, false, false);
  }

  /** Returns a number that has to fit in an operand. */
  static int unlessBelow(int limit, int value) {
    if (value >= limit) {
      throw new Bailout("too large");
    }
    return value;
  }
}
