package fleetwarm.runtime.exec;

import org.jspecify.annotations.Nullable;

/** An instruction has met a null. Whoever knows which instruction makes the guest's exception. */
final class NullOperand extends RuntimeException {
  private NullOperand() {
    super(null, null, false, false);
  }

  static Object check(@Nullable Object operand) {
    if (operand == null) {
      throw new NullOperand();
    }
    return operand;
  }
}
