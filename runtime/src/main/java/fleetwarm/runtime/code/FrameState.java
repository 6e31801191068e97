package fleetwarm.runtime.code;

/**
 * One interpreter frame to rebuild when optimized code exits.
 *
 * @param caller the state of the frame that this one was inlined into, or -1; it comes earlier
 * @param routine the index of the routine's symbol
 * @param pc the instruction to run next, or for a frame that waits for a call, that call
 * @param sp the first free slot; the arguments of a call in progress are gone
 * @param values the live slots, each packed by {@link #value}
 */
public record FrameState(int caller, int routine, int pc, int sp, int[] values) {
  // Where a slot's value comes from.
  public static final int PRIM_REGISTER = 0;
  public static final int REF_REGISTER = 1;
  public static final int CONSTANT = 2;
  public static final int LINK = 3;

  /** Slots and indexes stay below this. */
  public static final int LIMIT = 1 << 14;

  public static int value(int slot, int source, int index) {
    return slot << 16 | index << 2 | source;
  }

  public static int slot(int value) {
    return value >>> 16;
  }

  public static int source(int value) {
    return value & 3;
  }

  public static int index(int value) {
    return (value & 0xFFFF) >>> 2;
  }
}
