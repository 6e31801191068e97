package fleetwarm.hotspot.install;

import fleetwarm.hotspot.code.Header;
import fleetwarm.hotspot.jdk.Description.Hook;
import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.machine.Detours;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.UnsupportedJvm;
import fleetwarm.hotspot.machine.VmTables;
import fleetwarm.hotspot.vm.VmThread;

/**
 * Hooks that note when a class is linked, a method is first called, or C2's code is dropped, so
 * that a {@link Lookout} need not read all that it waits for. See journal/a-cheap-agent.md.
 *
 * <p>A hook writes the time into the slot that its subject hashes to. It takes no lock and keeps no
 * pointer. A slot only tells where to look: subjects share slots, and a rare event has no hook. A
 * thread that is about to sleep for long can have the next event wake it.
 */
public final class VmEvents {
  /** The slot whose time is always recent. */
  static final int ALWAYS = 0;

  private static final int SLOTS = 1 << 12;

  /** The slot of the latest loss of any code of C2's. */
  private static final int ANY_LOSS = Long.BYTES;

  // Where the slots for each kind of event start, so that no kind sets off another's tests.
  private static final int LINKS = 2 * Long.BYTES;
  private static final int FIRST_CALLS = LINKS + SLOTS * Long.BYTES;
  private static final int LOSSES = FIRST_CALLS + SLOTS * Long.BYTES;

  /** It advances with each look. */
  private static final long CLOCK = Raw.allocate(LOSSES + (1L + SLOTS) * Long.BYTES);

  private static final long TIMES = CLOCK + Long.BYTES;

  /** One of the three states below, and behind it the VM's means to wake the thread. */
  private static final long ALARM = Raw.allocate(2L * Long.BYTES);

  private static final int OFF = 0;
  private static final int SET = 1;
  private static final int RINGING = 2;

  /** HotSpot's numbers for code that a compile has displaced, each in the slot of its number. */
  private static final long DISPLACED = Raw.allocate((long) SLOTS * Integer.BYTES);

  private static boolean wereTried;
  private static volatile boolean areHeard;

  static {
    Raw.UNSAFE.putLong(TIMES + ALWAYS, Long.MAX_VALUE);
  }

  private VmEvents() {}

  /** For good. In a JVM that is built otherwise, lookouts go on to read everything. */
  public static synchronized void listen() {
    if (wereTried) {
      return;
    }
    wereTried = true;
    try {
      Detours detours = new Detours();
      hearLinks(detours);
      hearFirstCalls(detours);
      hearLosses(detours);
      areHeard = true;
      hearDisplacements(detours);
    } catch (UnsupportedJvm builtOtherwise) {
      // The hooks that are in place do no harm.
    }
  }

  /**
   * Has the next event unpark the calling thread. Only one thread may use the alarm, and it must
   * {@link #clearAlarm} before it ends.
   */
  public static void setAlarm() {
    clearAlarm();
    Raw.UNSAFE.putLong(ALARM + Long.BYTES, VmThread.parker());
    Raw.UNSAFE.putIntVolatile(null, ALARM, SET);
  }

  /** Once it returns, no hook has a hold on the thread. */
  @SuppressWarnings("ThreadPriorityCheck") // To park would use up another's wake-up.
  public static void clearAlarm() {
    while (Raw.UNSAFE.compareAndExchangeInt(null, ALARM, SET, OFF) == RINGING) {
      Thread.yield();
    }
  }

  /** For an alarm that was set. */
  public static boolean hasRung() {
    return Raw.UNSAFE.getIntVolatile(null, ALARM) != SET;
  }

  /** Whether code with this number was dropped a short while ago, to make way for other code. */
  public static boolean wasDisplaced(int compileId) {
    long slot = DISPLACED + (long) (compileId & (SLOTS - 1)) * Integer.BYTES;
    return Raw.UNSAFE.getIntVolatile(null, slot) == compileId;
  }

  static boolean areHeard() {
    return areHeard;
  }

  /** An event that a look which starts now can miss will have this time, or a later one. */
  static long tick() {
    return Raw.UNSAFE.getAndAddLong(null, CLOCK, 1) + 1;
  }

  static boolean hasLossSince(long time) {
    return Raw.UNSAFE.getLongVolatile(null, TIMES + ANY_LOSS) >= time;
  }

  /** Takes a class's name. */
  static Word slotOfLink(Procedure p, Word name) {
    return slotOf(p, LINKS, hashOf(p, name));
  }

  static Word slotOfFirstCall(Procedure p, Word method) {
    return slotOf(p, FIRST_CALLS, hashOf(p, method));
  }

  /** Takes HotSpot's number for some code. */
  static Word slotOfLoss(Procedure p, Word compileId) {
    return slotOf(p, LOSSES, compileId);
  }

  private static Word hashOf(Procedure p, Word address) {
    return p.add(p.shift(address, -3), p.shift(address, -15));
  }

  private static Word slotOf(Procedure p, int kind, Word number) {
    return p.add(p.shift(p.and(number, SLOTS - 1), 3), kind);
  }

  static Word timeIn(Procedure p, Word slot) {
    return p.load(p.add(slot, TIMES), 0);
  }

  private static void hearLinks(Detours detours) {
    long original = Detours.callee(Hook.LINKING);
    Procedure p = new Procedure();
    Word result = p.call(original, p.argument(0), p.argument(1));
    note(p, slotOfLink(p, p.load(p.argument(0), "Klass::_name")));
    p.give(result);
    detours.redirect(Hook.LINKING, p.finish());
  }

  /** The interpreter makes a method's counters at its first call, unless a compiler has. */
  private static void hearFirstCalls(Detours detours) {
    long original = Detours.callee(Hook.FIRST_CALL);
    Procedure p = new Procedure();
    Word counters = p.call(original, p.argument(0), p.argument(1));
    note(p, slotOfFirstCall(p, p.argument(1)));
    p.give(counters);
    detours.redirect(Hook.FIRST_CALL, p.finish());
  }

  private static void hearLosses(Detours detours) {
    long original = Detours.callee(Hook.UNLINKING);
    Procedure p = new Procedure();
    p.call(original, p.argument(0), p.argument(1));
    Label done = p.label();
    Word code = p.argument(1);
    p.jumpIf(p.load(code, Header.LEVEL, 1), Test.UNEQUAL, Word.of(Header.TOP_LEVEL), done);
    note(p, slotOfLoss(p, p.load(code, Header.COMPILE_ID, 4)));
    note(p, Word.of(ANY_LOSS));
    p.mark(done);
    p.give(Word.ZERO);
    detours.redirect(Hook.UNLINKING, p.finish());
  }

  /**
   * The VM would count a displacement as a failure of C2's code. C2 sums those over all that it
   * inlines, and from 200 on makes traps that leave the code in place however often they are met.
   */
  private static void hearDisplacements(Detours detours) {
    boolean isVirtual = Hook.DISPLACEMENT.isEmpty();
    long original =
        isVirtual
            ? Libjvm.symbol(Unexported.NMETHOD_MAKE_NOT_USED)
            : Detours.callee(Hook.DISPLACEMENT);
    Procedure p = new Procedure();
    Word number = p.load(p.argument(0), Header.COMPILE_ID, 4);
    p.store(p.add(p.shift(p.and(number, SLOTS - 1), 2), DISPLACED), 0, number, 4);
    Label unprofiled = p.label();
    Word method = p.load(p.argument(0), Header.METHOD);
    Word profile = p.load(method, "Method::_method_data");
    p.jumpIfZero(profile, unprofiled);
    long failures = VmTables.offset("MethodData::_compiler_counters._nof_decompiles");
    Word before = p.load(profile, failures, 4);
    Word result = p.call(original, p.argument(0), p.argument(1));
    p.store(profile, failures, before, 4);
    p.give(result);
    p.mark(unprofiled);
    p.passTo(original);
    if (isVirtual) {
      Detours.override(Unexported.NMETHOD_VTABLE, Unexported.NMETHOD_MAKE_NOT_USED, p.finish());
    } else {
      detours.redirect(Hook.DISPLACEMENT, p.finish());
    }
  }

  /** A look that began meanwhile may have passed the slot, so it is then written again. */
  private static void note(Procedure p, Word slot) {
    Label again = p.here();
    Word now = p.load(Word.of(CLOCK), 0);
    p.store(p.add(slot, TIMES), 0, now);
    p.fence();
    p.jumpIf(p.load(Word.of(CLOCK), 0), Test.UNEQUAL, now, again);

    Label done = p.label();
    Word alarm = Word.of(ALARM);
    p.jumpIf(p.load(alarm, 0, 4), Test.UNEQUAL, Word.of(SET), done);
    p.jumpIf(
        p.exchange(alarm, 0, Word.of(SET), Word.of(RINGING)), Test.UNEQUAL, Word.of(SET), done);
    p.call(Unexported.PARKER_UNPARK, p.load(alarm, Long.BYTES));
    p.store(alarm, 0, Word.of(OFF), 4);
    p.mark(done);
  }
}
