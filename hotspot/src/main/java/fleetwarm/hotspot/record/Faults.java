package fleetwarm.hotspot.record;

import fleetwarm.hotspot.jdk.Description.Hook;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Detours;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;
import fleetwarm.hotspot.vm.VmMethod;

/**
 * The hooks that have C2 leave each fault to the interpreter, which gives its exception a message
 * and a trace. That takes microseconds, and a frame that catches it stays the interpreter's. So
 * code is dropped if it goes on faulting, here and in each instance. A method that has lost its
 * code again and again is compiled as in any JVM, and refused if it throws a kept exception.
 */
public final class Faults {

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
    long mayOmit = Detours.callee(Hook.OMITTED_TRACE);
    detours.redirect(Hook.OMITTED_TRACE, omitting(mayOmit));
    Procedure no = new Procedure();
    no.give(Word.ZERO);
    long never = no.finish();
    if (!Hook.JUDGED_TRACE.isEmpty()) {
      detours.redirect(Hook.JUDGED_TRACE, never);
    }
    long wasDropped = Detours.callee(Hook.JUDGED_INSTRUCTION);
    detours.redirect(Hook.JUDGED_INSTRUCTION, askingOfInstruction(wasDropped));
    detours.redirect(Hook.JUDGED_TRAPS, never);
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
