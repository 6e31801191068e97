package fleetwarm.runtime.model;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The storage of one activation. There is one frame for each depth of the guest stack, used again
 * by every call at that depth.
 *
 * <p>A slot has a primitive and a reference half, of which the code uses one. Integers are
 * sign-extended, floats and doubles are their raw bits, and a long or double takes two slots and
 * lives in the first. Arguments arrive from slot 0 on. The interpreter keeps locals and then
 * operands in the slots; optimized code keeps its registers there.
 */
public final class Frame {
  private static final int FIRST_CAPACITY = 16;

  public final int depth;
  public long[] prims = new long[FIRST_CAPACITY];
  public @Nullable Object[] refs = new Object[FIRST_CAPACITY];

  /** The reference that the latest call at this depth returned. */
  public @Nullable Object result;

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
