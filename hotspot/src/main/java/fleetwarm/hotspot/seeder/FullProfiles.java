package fleetwarm.hotspot.seeder;

import fleetwarm.hotspot.code.Header;
import fleetwarm.hotspot.heritage.Respite;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.UnsupportedJvm;
import fleetwarm.hotspot.record.Steering;
import fleetwarm.hotspot.record.VmProfile;
import fleetwarm.hotspot.vm.Reports;
import fleetwarm.hotspot.vm.VmCompilers;
import fleetwarm.hotspot.vm.VmMethod;

/**
 * Stops profiling a method whose profile is full while C2 has no time for it. It gets the code of
 * C1's that only counts calls, which is two to three times as fast. The VM itself takes such code
 * on to C2, so no method is left behind if the seeder stops. See journal/a-seeder-under-traffic.md.
 */
final class FullProfiles {
  /** Calls that fill a profile. A boot alone gives some methods millions. */
  private static final long WHILE_SETTLING = 10_000_000;

  static final long ONCE_SETTLED = 5_000;

  /** C2 has no time for more while so many compiles wait. */
  private static final long BACKLOG = 16;

  /**
   * To join them, a method needs 2 to this power of calls for each. So callees mostly come before
   * their callers, as by the VM's own rule for code that profiles. That is worth 4% of the speed.
   */
  private static final int CALLS_TO_JOIN_BITS = 11;

  /** To interpret so many calls costs about half as much as C1's compile. */
  private static final long CALLS_FOR_C1 = 500;

  private static final int COUNTING = 2;
  private static final int PROFILING = 3;

  private final long isHeld = Raw.allocate(Long.BYTES);
  private final long isReserved = Raw.allocate(Long.BYTES);
  private final long isOver = Raw.allocate(Long.BYTES);
  private final Respite respite;
  private boolean isHooked;

  FullProfiles(Respite respite) {
    this.respite = respite;
  }

  /**
   * Hears whether C2 is held. The hook goes in when it first is, so a small program keeps the JVM's
   * rules. A release allocates nothing, so that a full heap cannot keep a method from C2.
   */
  void hold(boolean held) {
    Raw.UNSAFE.putLongVolatile(null, isHeld, held ? 1 : 0);
    if (held && !isHooked) {
      isHooked = true;
      try {
        Reports.OF_C1.add(hearingReports());
        Reports.OF_INTERPRETER.add(hearingTheInterpreter());
      } catch (UnsupportedJvm builtOtherwise) {
        // It only serves more slowly.
      }
    }
  }

  /** While C2 is reserved, no method with C1's code joins its queue unasked. */
  void reserveC2(boolean reserved) {
    Raw.UNSAFE.putLongVolatile(null, isReserved, reserved ? 1 : 0);
  }

  /** Leaves all methods to the JVM's own rules, for good. */
  void close() {
    Raw.UNSAFE.putLongVolatile(null, isOver, 1);
  }

  /**
   * C1's code reports to the VM about every thousandth call. The VM does not hear the reports of
   * such a method, as it would have it profiled again, or queued for C2 and so closed to C1.
   */
  private long hearingReports() {
    Procedure p = new Procedure();
    Label usual = p.label();
    Label released = p.label();
    Label open = p.label();
    Label full = p.label();
    Label done = p.label();
    p.jumpUnlessZero(p.load(Word.of(isOver), 0), usual);
    Word method = p.load(p.argument(0), 0);
    Word profile = p.load(method, VmProfile.OF_METHOD);
    p.jumpIfZero(profile, usual);
    Word code = p.load(method, VmMethod.CODE);
    p.jumpIfZero(code, usual);
    Word level = p.load(code, Header.LEVEL, 1);
    Word profiled = profiledCalls(p, profile);

    p.jumpIfZero(p.load(Word.of(isHeld), 0), released);
    respite.jumpIfGranted(p, method, full);
    p.jumpIf(profiled, Test.BELOW, Word.of(WHILE_SETTLING), usual);
    p.jump(full);

    p.mark(released);
    p.jumpIfZero(p.load(Word.of(isReserved), 0), open);
    p.jumpIf(profiled, Test.BELOW, Word.of(ONCE_SETTLED), done);
    p.jump(full);

    p.mark(open);
    Word backlog = Steering.backlog(p);
    p.jumpIf(backlog, Test.BELOW, Word.of(BACKLOG), usual);
    p.jumpIf(profiled, Test.BELOW, Word.of(ONCE_SETTLED), usual);
    p.jumpIf(level, Test.UNEQUAL, Word.of(COUNTING), full);
    Word calls = p.add(profiled, countedCalls(p, method, usual));
    p.jumpIf(calls, Test.NOT_BELOW, p.shift(backlog, CALLS_TO_JOIN_BITS), usual);

    p.mark(full);
    p.jumpIf(level, Test.EQUAL, Word.of(COUNTING), done);
    p.jumpIf(level, Test.UNEQUAL, Word.of(PROFILING), usual);
    VmCompilers.request(p, p.argument(0), Word.of(COUNTING), p.argument(6));
    p.mark(done);
    p.give(Word.ZERO);
    p.mark(usual);
    p.passTo(Reports.OF_C1.next());
    return p.finish();
  }

  /**
   * The VM would take inherited calls for this process's own, and have C1 compile each such method
   * at its next call, with a profile that it does not need.
   */
  private long hearingTheInterpreter() {
    Procedure p = new Procedure();
    Label usual = p.label();
    Label done = p.label();
    p.jumpUnlessZero(p.load(Word.of(isOver), 0), usual);
    p.jumpIf(p.withSign(p.argument(2)), Test.UNEQUAL, Word.of(-1), usual); // A loop's report.
    Word method = p.load(p.argument(0), 0);
    Respite.jumpUnlessGrafted(p, method, usual);
    p.jumpUnlessZero(p.load(method, VmMethod.CODE), usual);
    Word calls = profiledCalls(p, p.load(method, VmProfile.OF_METHOD));
    p.jumpIf(calls, Test.BELOW, Word.of(CALLS_FOR_C1), done);
    VmCompilers.request(p, p.argument(0), Word.of(COUNTING), p.argument(6));
    p.mark(done);
    p.give(Word.ZERO);
    p.mark(usual);
    p.passTo(Reports.OF_INTERPRETER.next());
    return p.finish();
  }

  /** Since the VM last asked for a fresh profile, as it does when C2's code has been dropped. */
  private static Word profiledCalls(Procedure p, Word profile) {
    return p.subtract(
        p.shift(p.load(profile, Unpublished.PROFILE_CALLS, 4), -1),
        p.load(profile, Unpublished.PROFILE_CALLS + Unpublished.PROFILE_COUNTER_START, 4));
  }

  private static Word countedCalls(Procedure p, Word method, Label none) {
    Word counters = p.load(method, "Method::_method_counters");
    p.jumpIfZero(counters, none);
    return p.shift(p.load(counters, "MethodCounters::_invocation_counter", 4), -1);
  }
}
