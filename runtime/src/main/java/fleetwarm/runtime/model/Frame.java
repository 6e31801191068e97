package fleetwarm.runtime.model;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The storage of one activation. There is one frame for each depth of the guest stack, used again
 * by every call at that depth. Between calls it holds no reference.
 *
 * <p>A slot has a primitive and a reference half, of which the code uses one. Integers are
 * sign-extended, floats and doubles are their raw bits, and a long or double takes two slots and
 * lives in the first. Arguments arrive from slot 0 on. The interpreter keeps locals and then
 * operands in the slots; optimized code keeps its registers there. The reference half of an operand
 * is null unless the operand is a reference.
 */
public final class Frame {
  private static final int FIRST_CAPACITY = 16;

  public final int depth;
  public long[] prims = new long[FIRST_CAPACITY];
  public @Nullable Object[] refs = new Object[FIRST_CAPACITY];

  /** The instruction that is running, or at which the interpreter is to go on. */
  public int pc;

  /** The first free slot when the interpreter goes on. */
  public int sp;

  /**
   * What a branch taken in this frame adds to the profile: one, or zero in a frame that optimized
   * code has left. Those frames are mostly on rare paths, which would come to look like the usual
   * ones.
   */
  public int profileWeight;

  /** Whether the native that runs here has had no effect yet, so that it may be started again. */
  public boolean repeatable;

  private @Nullable Object running;
  private @Nullable Object result;

  /** The slots from here on hold no reference, arguments aside. */
  private int used;

  public Frame(int depth) {
    this.depth = depth;
  }

  /** Makes room for {@code slots}, keeping the contents. */
  public void reserve(int slots) {
    if (slots > prims.length) {
      prims = Arrays.copyOf(prims, slots * 2);
      refs = Arrays.copyOf(refs, slots * 2);
    }
  }

  /** Hands the frame to the interpreter. */
  public void begin(Body body) {
    reserve(body.slots);
    running = body;
    used = Math.max(used, body.slots);
  }

  /** Hands the frame to optimized code. */
  public void begin(LinkedCode code) {
    reserve(code.registers);
    running = code;
    used = Math.max(used, code.firstConstant);
  }

  /** Returns the {@link Body} or {@link LinkedCode} in this frame; null if native or unused. */
  public @Nullable Object running() {
    return running;
  }

  /** Lets go of all references but the result. */
  public void end(int argumentSlots) {
    @Nullable Object[] slots = refs;
    for (int slot = Math.max(used, argumentSlots) - 1; slot >= 0; slot--) {
      slots[slot] = null;
    }
    used = 0;
    running = null;
  }

  public @Nullable Object result() {
    return result;
  }

  /** Returns the reference that the call at this depth has answered, and lets go of it. */
  public @Nullable Object takeResult() {
    Object taken = result;
    result = null;
    return taken;
  }

  /** Returns {@code this} of a call, which the caller has checked. */
  public Object receiver() {
    return Objects.requireNonNull(refs[0]);
  }

  /** Sets the reference result, for use as {@code return frame.answer(value)}. */
  public long answer(@Nullable Object value) {
    result = value;
    return 0;
  }
}
