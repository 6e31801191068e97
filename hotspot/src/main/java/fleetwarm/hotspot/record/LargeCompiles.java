package fleetwarm.hotspot.record;

import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;

/**
 * Lets only one of C2's threads at a time go on with a large compile, so that more threads take
 * little more memory. Most of that is taken after the parsing, which is where the others wait.
 */
public final class LargeCompiles {
  /** Parsed instructions. */
  private static final int LARGE = 2_000;

  private static final int NAP_MICROS = 5_000;

  /** Two {@code int}s: the size at which a compile needs the turn or 0, and whether one has it. */
  private static final long LIMIT = Raw.allocate(Long.BYTES);

  private static final long TAKEN = LIMIT + Integer.BYTES;

  private LargeCompiles() {}

  /** From now on. */
  public static void takeTurns() {
    Raw.UNSAFE.putIntVolatile(null, LIMIT, LARGE);
  }

  /** Assembles the wait, for where an instruction has been counted. A JVM that halts ends it. */
  static void awaitTurn(Procedure p, Word trace) {
    Label has = p.label();
    Label done = p.label();
    p.jumpIf(p.load(trace, Trace.STEP_COUNT), Test.UNEQUAL, p.load(Word.of(LIMIT), 0, 4), done);
    Label wait = p.here();
    p.jumpIfZero(p.exchange(Word.of(TAKEN), 0, Word.ZERO, Word.ONE), has);
    p.jumpUnlessZero(p.load(Word.of(Hooks.HALTING), 0, 1), done);
    p.call(Native.function("usleep"), Word.of(NAP_MICROS));
    p.jump(wait);
    p.mark(has);
    p.store(trace, Trace.HAS_TURN, Word.ONE);
    p.mark(done);
  }

  /** For the hook between two compiles. */
  static void endTurn(Procedure p, Word trace) {
    Label done = p.label();
    p.jumpIfZero(p.load(trace, Trace.HAS_TURN), done);
    p.store(trace, Trace.HAS_TURN, Word.ZERO);
    p.store(Word.of(TAKEN), 0, Word.ZERO, 4);
    p.mark(done);
  }
}
