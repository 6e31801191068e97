package fleetwarm.hotspot.record;

import fleetwarm.hotspot.machine.Detours;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;
import fleetwarm.hotspot.vm.Unpublished;
import fleetwarm.hotspot.vm.VmMethod;

/**
 * The hooks that have C2 leave each fault to the interpreter, which gives its exception a message
 * and a trace. That takes microseconds, and a frame that catches it stays the interpreter's. So
 * code is dropped if it goes on faulting, here and in each instance. A method that has lost its
 * code again and again is compiled as in any JVM, and refused if it throws a kept exception.
 */
public final class Faults {
  private static final String THROWER = "_ZN8GraphKit13builtin_throw";

  /** Decides whether a fault's trap leaves the code in place for good. */
  private static final String JUDGE = "_ZN8GraphKit28builtin_throw_too_many_traps";

  private static final long PROFILE = VmTables.offset("Method::_method_data");

  /** Counts the times that code was dropped at an instruction where that had happened before. */
  private static final long RELAPSES =
      VmTables.offset("MethodData::_compiler_counters._nof_overflow_recompiles");

  private static final int MANY_RELAPSES = 2;

  private final Detours detours;

  Faults(Detours detours) {
    this.detours = detours;
  }

  /** Has C2 leave a method's faults to the interpreter again. Tells whether that is a change. */
  public static boolean forgive(VmMethod method) {
    long profile = Raw.UNSAFE.getLongVolatile(null, method.address + PROFILE);
    return profile != 0 && Raw.UNSAFE.getAndSetInt(null, profile + RELAPSES, 0) >= MANY_RELAPSES;
  }

  void install() {
    long mayOmit = Libjvm.symbol("_ZNK8ciMethod20can_omit_stack_traceEv");
    detours.redirectIn(mayOmit, omitting(mayOmit), THROWER);
    Procedure no = new Procedure();
    no.give(Word.ZERO);
    long never = no.finish();
    detours.redirectIn(mayOmit, never, JUDGE);
    long wasDropped = Libjvm.symbol("_ZN12ciMethodData18trap_recompiled_atEP11ProfileData");
    detours.redirectIn(wasDropped, askingOfInstruction(wasDropped), JUDGE);
    long hasMany =
        Libjvm.symbol("_ZN7Compile14too_many_trapsEN14Deoptimization11DeoptReasonEP12ciMethodData");
    detours.redirectIn(hasMany, never, JUDGE);
  }

  private static long omitting(long original) {
    Procedure p = new Procedure();
    Label no = p.label();
    Word method = p.load(p.argument(0), Unpublished.CI_SUBJECT);
    jumpUnlessRelapsed(p, p.load(method, PROFILE), no);
    p.give(p.call(original, p.argument(0)));
    p.mark(no);
    p.give(Word.ZERO);
    return p.finish();
  }

  private static long askingOfInstruction(long original) {
    Procedure p = new Procedure();
    Label no = p.label();
    jumpUnlessRelapsed(p, p.load(p.argument(0), Unpublished.CI_SUBJECT), no);
    p.give(p.call(original, p.argument(0), p.argument(1)));
    p.mark(no);
    p.give(Word.ZERO);
    return p.finish();
  }

  private static void jumpUnlessRelapsed(Procedure p, Word profile, Label target) {
    p.jumpIfZero(profile, target);
    p.jumpIf(p.load(profile, RELAPSES, 4), Test.BELOW, Word.of(MANY_RELAPSES), target);
  }
}
