package fleetwarm.hotspot.record;

import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.vm.VmFlags;

/** Keeps C2's memory small, for a JVM that publishes no more. */
public final class CompileSize {
  private static final int OVER_ANY_LIMIT = 1 << 26;
  private static final String DEPTH = "MaxInlineLevel";
  private static final long USUAL_DEPTH = VmFlags.get(DEPTH);
  private static final long LITTLE_DEPTH = 2;
  private static final int NAP_MICROS = 2_000;
  private static final int SEAT_BYTES = 256 * Integer.BYTES;
  private static final int NEW = 1;
  private static final int SEEN = 2;

  public static final CompileSize OF_C2 =
      new CompileSize(VmFlags.addressOf("NodeLimitFudgeFactor"));

  /** An {@code int} for each compile that is under way, {@link #NEW} or {@link #SEEN}. Or 0. */
  private final long seats = Raw.allocate(SEAT_BYTES);

  private final long margin;
  private final long usualMargin;

  /** It takes the address of how many nodes C2 wants to have left when it checks its limit. */
  CompileSize(long margin) {
    this.margin = margin;
    usualMargin = Raw.word(margin);
  }

  /** Has later compiles inline little, or as usual again. Their code is slower. */
  public static void inlineLittle(boolean little) {
    VmFlags.set(DEPTH, little ? Math.min(LITTLE_DEPTH, USUAL_DEPTH) : USUAL_DEPTH);
  }

  /** Tells whether a compile that was under way at the last call still is. */
  public boolean hasLongOne() {
    boolean hasOne = false;
    for (long seat = seats; seat < seats + SEAT_BYTES; seat += Integer.BYTES) {
      hasOne |= Raw.UNSAFE.compareAndExchangeInt(null, seat, NEW, SEEN) == SEEN;
    }
    return hasOne;
  }

  /**
   * Has C2 give up the compiles that are under way, as it does those that are too large. Their
   * methods get C1's code for good. Call it only if it {@link #hasLongOne}.
   */
  public void giveUp() {
    Raw.UNSAFE.putLongVolatile(null, margin, OVER_ANY_LIMIT);
  }

  /**
   * For the hook at a compile's first instruction. All of C2's threads have the one margin, so it
   * waits until the compiles that were given up have seen that. A JVM that halts ends the wait.
   */
  void begin(Procedure p, Word trace) {
    Label waits = p.label();
    Label sits = p.label();
    Word at = p.variable(Word.ZERO);
    Label look = p.here();
    p.jumpIf(p.load(Word.of(margin), 0), Test.UNEQUAL, Word.of(OVER_ANY_LIMIT), sits);
    p.jumpUnlessZero(p.load(p.add(at, seats), 0, 4), waits);
    p.set(at, p.add(at, Integer.BYTES));
    p.jumpIf(at, Test.BELOW, Word.of(SEAT_BYTES), look);
    p.store(Word.of(margin), 0, Word.of(usualMargin));
    p.jump(sits);
    p.mark(waits);
    p.jumpUnlessZero(p.load(Word.of(Hooks.HALTING), 0, 1), sits);
    p.call(Native.function("usleep"), Word.of(NAP_MICROS));
    p.set(at, Word.ZERO);
    p.jump(look);
    p.mark(sits);
    p.set(at, p.and(p.add(at, Integer.BYTES), SEAT_BYTES - 1));
    Word seat = p.add(at, seats);
    p.jumpUnlessZero(p.exchange(seat, 0, Word.ZERO, Word.of(NEW)), sits);
    p.store(trace, Trace.SEAT, seat);
  }

  /** For the hook between two compiles. */
  static void end(Procedure p, Word trace) {
    Label done = p.label();
    Word seat = p.load(trace, Trace.SEAT);
    p.jumpIfZero(seat, done);
    p.store(trace, Trace.SEAT, Word.ZERO);
    p.store(seat, 0, Word.ZERO, 4);
    p.mark(done);
  }
}
