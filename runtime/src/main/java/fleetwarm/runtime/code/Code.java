package fleetwarm.runtime.code;

/**
 * The optimized form of one routine, or of one of its loops.
 *
 * @param loopPc the loop head at which an interpreted frame enters, or {@link #CALL_ENTRY}
 * @param depth how many frames deeper than its own the interpreter would have gone for the calls
 *     that were inlined; nearer than this to the stack's limit, the code is not entered
 * @param registers the slots that a frame needs; arguments, or a loop's locals, are the first ones
 * @param firstConstant the register from which {@code preloaded} constants are copied in on entry
 * @param constants the preloaded constants, then those that only frame states need
 * @param words the instructions; see {@link Op}
 */
public record Code(
    int loopPc,
    int depth,
    int registers,
    int firstConstant,
    int preloaded,
    long[] constants,
    Symbol[] symbols,
    JumpTable[] tables,
    FrameState[] states,
    long[] words) {
  public static final int CALL_ENTRY = -1;
}
