package fleetwarm.hotspot.install;

import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.vm.VmMethod;

/**
 * Gives a method whose entry waits for a claim C1's code without a profile. Many of a boot's
 * hottest entries wait for a class that only the traffic loads. A profile would slow their methods
 * and lead to a compile of C2's, which then keeps the entry out. See journal/boot-variants.md.
 *
 * <p>While a seeder's hot code is coming, every method gets such code, also in place of C2's. See
 * journal/an-early-start.md.
 *
 * <p>The table holds addresses that are only compared. One that is stale or overwritten costs time.
 */
public final class Stopgaps {
  private static final int SLOTS = 1 << 13;
  private static final long TABLE = Raw.allocate((long) SLOTS * Long.BYTES);

  /** With so many calls and turns of loops, a compile of C2's would have paid for itself. */
  private static final int MOST_WORK = 1_000_000;

  /** The same for a method that may get no entry at all. */
  private static final int MOST_WORK_IN_A_RESPITE = 200_000;

  /** A word: below so much work, any method gets a stopgap. */
  private static final long FOR_ALL = Raw.allocate(Long.BYTES);

  private static final int WITH_COUNTS = 2;
  private static final int WITH_PROFILE = 3;

  private Stopgaps() {}

  /** Takes a {@link VmMethod#id}. */
  public static void set(long id, boolean waits) {
    long method = Raw.word(id);
    long slot = TABLE + ((method + (method >>> 13)) & ((SLOTS - 1L) * Long.BYTES));
    if (waits || Raw.word(slot) == method) {
      Raw.UNSAFE.putLong(slot, waits ? method : 0);
    }
  }

  /** A profile that a method has is kept for its compile. */
  public static void setForAll(boolean isRespite) {
    Raw.UNSAFE.putLongVolatile(
        null, FOR_ALL, isRespite && OwnCode.hasC1() ? MOST_WORK_IN_A_RESPITE : 0);
  }

  /** The JVM goes on with each method at its next report. */
  public static void clear() {
    Raw.UNSAFE.setMemory(TABLE, (long) SLOTS * Long.BYTES, (byte) 0);
  }

  /**
   * For a hook on requests to the compilers: changes the level of one for such a method, and jumps
   * for any other.
   */
  static void dropProfile(Procedure p, Word handle, Word bci, Word level, Label other) {
    p.jumpIf(p.low(level, 4), Test.BELOW, Word.of(WITH_PROFILE), other);
    p.jumpIf(p.withSign(bci), Test.UNEQUAL, Word.of(-1), other); // For a running loop.
    Word method = p.load(handle, 0);
    Word counters = p.load(method, "Method::_method_counters");
    p.jumpIfZero(counters, other);
    Word calls = p.load(counters, "MethodCounters::_invocation_counter", 4);
    Word turns = p.load(counters, "MethodCounters::_backedge_counter", 4);
    Word work = p.shift(p.add(calls, turns), -1);
    Label waits = p.label();
    p.jumpIf(work, Test.BELOW, p.load(Word.of(FOR_ALL), 0), waits);
    p.jumpIf(p.low(level, 4), Test.UNEQUAL, Word.of(WITH_PROFILE), other);
    Word slot = p.and(p.add(method, p.shift(method, -13)), (SLOTS - 1L) * Long.BYTES);
    p.jumpIf(p.load(p.add(slot, TABLE), 0), Test.UNEQUAL, method, other);
    p.jumpIf(work, Test.NOT_BELOW, Word.of(MOST_WORK), other);
    p.mark(waits);
    p.set(level, Word.of(WITH_COUNTS));
  }
}
