package fleetwarm.hotspot.heritage;

import fleetwarm.hotspot.code.Header;
import fleetwarm.hotspot.jdk.Description.Hook;
import fleetwarm.hotspot.machine.Detours;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.UnsupportedJvm;
import fleetwarm.hotspot.vm.VmCompilers;
import fleetwarm.hotspot.vm.VmFlags;
import fleetwarm.hotspot.vm.VmMethod;

/**
 * Spares methods with an inherited profile the code that profiles, while they wait for C2. They get
 * C1's code that only counts calls, and is up to three times as fast. It lasts only while C2 is
 * held, so no method is left behind if the seeder stops.
 */
final class Respite {
  private static final int COUNTING = 2;
  private static final int PROFILING = 3;

  private final long isOn = Raw.allocate(Long.BYTES);

  Respite() {
    Raw.UNSAFE.putLong(isOn, 1);
    try {
      new Detours().redirect(Hook.REPORT_OF_C1, hearingReports());
    } catch (UnsupportedJvm builtOtherwise) {
      // It only serves more slowly.
    }
  }

  void end() {
    Raw.UNSAFE.putLongVolatile(null, isOn, 0);
  }

  /** The VM does not hear such a method's reports, as it would have it profiled again. */
  private long hearingReports() {
    Procedure p = new Procedure();
    Label usual = p.label();
    Label done = p.label();
    p.jumpIfZero(p.load(Word.of(isOn), 0), usual);
    Word method = p.load(p.argument(0), 0);
    Word threshold = p.load(Word.of(VmFlags.addressOf("Tier4InvocationThreshold")), 0);
    p.jumpIf(threshold, Test.BELOW, Word.of(Integer.MAX_VALUE), usual);
    p.jumpIfZero(Marks.of(p, method, Marks.GRAFTED), usual);
    Word code = p.load(method, VmMethod.CODE);
    p.jumpIfZero(code, usual);
    Word level = p.load(code, Header.LEVEL, 1);
    p.jumpIf(level, Test.EQUAL, Word.of(COUNTING), done);
    p.jumpIf(level, Test.UNEQUAL, Word.of(PROFILING), usual);
    VmCompilers.request(p, p.argument(0), Word.of(COUNTING), p.argument(6));
    p.mark(done);
    p.give(Word.ZERO);
    p.mark(usual);
    p.passTo(Detours.callee(Hook.REPORT_OF_C1));
    return p.finish();
  }
}
