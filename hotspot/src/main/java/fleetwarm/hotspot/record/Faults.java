package fleetwarm.hotspot.record;

import fleetwarm.hotspot.machine.Detours;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.VmTables;
import fleetwarm.hotspot.vm.Unpublished;

/**
 * The hooks that have C2 leave each fault to the interpreter, which gives its exception a message
 * and a trace. A frame that catches it stays the interpreter's, which is larger. So code that may
 * catch one is dropped if it goes on faulting, here and in each instance. A method that has lost
 * its code again and again is compiled as in any JVM, and refused if it throws a kept exception.
 */
final class Faults {
  private static final String THROWER = "_ZN8GraphKit13builtin_throw";

  /** Decides whether a fault's trap leaves the code in place for good. */
  private static final String JUDGE = "_ZN8GraphKit28builtin_throw_too_many_traps";

  /** Counts the times that code was dropped at an instruction where that had happened before. */
  private static final long RELAPSES =
      VmTables.offset("MethodData::_compiler_counters._nof_overflow_recompiles");

  private static final int CATCHES =
      VmTables.constant("ConstMethodFlags::_misc_has_exception_table");
  private static final Word MANY_RELAPSES = Word.of(2);

  private final Detours detours;
  private final Word key;

  /** The key is that of each thread's {@link Trace}. */
  Faults(Detours detours, Word key) {
    this.detours = detours;
    this.key = key;
  }

  void install() {
    long mayOmit = Libjvm.symbol("_ZNK8ciMethod20can_omit_stack_traceEv");
    detours.redirectIn(mayOmit, omitting(mayOmit), THROWER);
    Procedure never = new Procedure();
    never.give(Word.ZERO);
    detours.redirectIn(mayOmit, never.finish(), JUDGE);
    long wasDropped = Libjvm.symbol("_ZN12ciMethodData18trap_recompiled_atEP11ProfileData");
    detours.redirectIn(wasDropped, askingOfInstruction(wasDropped), JUDGE);
    long hasMany =
        Libjvm.symbol("_ZN7Compile14too_many_trapsEN14Deoptimization11DeoptReasonEP12ciMethodData");
    detours.redirectIn(hasMany, askingOfCompile(hasMany), JUDGE);
  }

  private long omitting(long original) {
    Procedure p = new Procedure();
    Label no = p.label();
    jumpUnlessCatching(p, no);
    Word method = p.load(p.argument(0), Unpublished.CI_SUBJECT);
    jumpUnlessRelapsed(p, p.load(method, VmTables.offset("Method::_method_data")), no);
    p.give(p.call(original, p.argument(0)));
    p.mark(no);
    p.give(Word.ZERO);
    return p.finish();
  }

  private long askingOfInstruction(long original) {
    Procedure p = new Procedure();
    Label ask = p.label();
    Label no = p.label();
    jumpUnlessCatching(p, ask);
    jumpUnlessRelapsed(p, p.load(p.argument(0), Unpublished.CI_SUBJECT), no);
    p.mark(ask);
    p.give(p.call(original, p.argument(0), p.argument(1)));
    p.mark(no);
    p.give(Word.ZERO);
    return p.finish();
  }

  private long askingOfCompile(long original) {
    Procedure p = new Procedure();
    Label ask = p.label();
    jumpUnlessCatching(p, ask);
    p.give(Word.ZERO);
    p.mark(ask);
    p.give(p.call(original, p.argument(0), p.argument(1), p.argument(2)));
    return p.finish();
  }

  private static void jumpUnlessRelapsed(Procedure p, Word profile, Label target) {
    p.jumpIfZero(profile, target);
    p.jumpIf(p.load(profile, RELAPSES, 4), Test.BELOW, MANY_RELAPSES, target);
  }

  /** Goes on if some method that C2 has parsed for this compile has a handler. */
  private void jumpUnlessCatching(Procedure p, Label target) {
    Word trace = p.call(Hooks.GET, key);
    p.jumpIfZero(trace, target);
    Word step = p.variable(Word.ZERO);
    Label loop = p.here();
    p.jumpIf(step, Test.NOT_BELOW, p.load(trace, Trace.STEP_COUNT), target);
    p.jumpIf(step, Test.NOT_BELOW, Word.of(Trace.MAX_STEPS), target);
    Word method = p.load(p.add(trace, p.shift(step, 4)), Trace.STEPS);
    p.set(step, p.add(step, 1));
    Word body = p.load(method, VmTables.offset("Method::_constMethod"));
    p.jumpIfZero(
        p.and(p.load(body, VmTables.offset("ConstMethod::_flags._flags"), 4), CATCHES), loop);
  }
}
