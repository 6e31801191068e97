package fleetwarm.hotspot.record;

import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.vm.VmFlags;

/** Keeps C2's memory small, for a JVM that publishes no more. */
public final class CompileSize {
  /** How many nodes C2 wants to have left, each time that it checks its limit. */
  private static final String MARGIN = "NodeLimitFudgeFactor";

  private static final int OVER_ANY_LIMIT = 1 << 26;
  private static final String DEPTH = "MaxInlineLevel";
  private static final long USUAL_DEPTH = VmFlags.get(DEPTH);
  private static final long LITTLE_DEPTH = 2;

  /** A byte for each of C2's threads, by its address: 0 between compiles, or one of these two. */
  private static final int THREADS = 256;

  private static final byte NEW = 1;
  private static final byte SEEN = 2;
  private static final long STATES = Raw.allocate(THREADS);

  private CompileSize() {}

  /** Has later compiles inline little, or as usual again. Their code is slower. */
  public static void inlineLittle(boolean little) {
    VmFlags.set(DEPTH, little ? Math.min(LITTLE_DEPTH, USUAL_DEPTH) : USUAL_DEPTH);
  }

  /** Tells whether a compile that was under way at the last call still is. */
  public static boolean hasLongOne() {
    boolean hasOne = false;
    for (long state = STATES; state < STATES + THREADS; state++) {
      hasOne |= Raw.u1(state) != 0 && !Raw.UNSAFE.compareAndSetByte(null, state, NEW, SEEN);
    }
    return hasOne;
  }

  /**
   * Has C2 give up the compiles that are under way, as it does those that are too large. Their
   * methods get C1's code for good. Call it only if it {@link #hasLongOne}.
   */
  public static void giveUp() {
    VmFlags.set(MARGIN, OVER_ANY_LIMIT);
  }

  /** Assembles a stand-in for the function with which a compiler's thread takes its next task. */
  static long watching(long takeTask) {
    Procedure p = new Procedure();
    Label ofC1 = p.label();
    Label done = p.label();
    p.jumpIf(p.argument(0), Test.UNEQUAL, p.load(Word.of(Steering.QUEUE), 0), ofC1);
    Word state = p.add(p.and(p.shift(p.argument(1), -4), THREADS - 1), STATES);
    p.store(state, 0, Word.ZERO, 1);
    Word task = p.call(takeTask, p.argument(0), p.argument(1));
    p.jumpIfZero(task, done);
    p.store(Word.of(VmFlags.addressOf(MARGIN)), 0, Word.of(VmFlags.get(MARGIN)));
    p.store(state, 0, Word.of(NEW), 1);
    p.mark(done);
    p.give(task);
    p.mark(ofC1);
    p.passTo(takeTask);
    return p.finish();
  }
}
