package fleetwarm.runtime.model;

import org.jspecify.annotations.Nullable;

/**
 * A routine written in host code. A host exception that it throws reaches the guest as the
 * library's exception of the same name.
 */
public interface Native {
  /**
   * Runs on the arguments in {@code frame}. Returns a primitive result in the form that {@link
   * Frame} describes, or {@link Frame#answer} of a reference.
   */
  long call(Frame frame);

  /**
   * A static routine of one or two primitives that has no effect and gives the same result on every
   * machine. The optimizer folds it, and optimized code applies it without a frame.
   */
  abstract class Function implements Native {
    private final int secondSlot;

    protected Function(Routine routine) {
      secondSlot = Kinds.slots(routine.parameterKinds().charAt(0));
    }

    public abstract long apply(long first, long second);

    @Override
    public final long call(Frame frame) {
      return apply(frame.prims[0], frame.prims[secondSlot]);
    }
  }

  /**
   * A routine with a primitive result that only reads its receiver and at most one more argument,
   * which is {@code other} if it is a reference and {@code number} if not. It runs no guest code.
   */
  abstract class Query implements Native {
    public abstract long ask(Object receiver, @Nullable Object other, long number);

    @Override
    public final long call(Frame frame) {
      return ask(frame.receiver(), frame.refs[1], frame.prims[1]);
    }
  }
}
