package fleetwarm.hotspot.record;

import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;
import fleetwarm.hotspot.vm.KeptExceptions;
import fleetwarm.hotspot.vm.VmMethod;

/**
 * Has a seeder's C2 leave each fault to the interpreter, which gives its exception a message and a
 * trace. That takes microseconds, and a frame that catches it stays the interpreter's. So code is
 * dropped if it goes on faulting, here and in each instance. A method that has lost its code again
 * and again may get {@link KeptExceptions}, and is refused if it does.
 */
public final class Faults {

  private static final long PROFILE = VmTables.offset("Method::_method_data");

  /** Counts the times that code was dropped at an instruction where that had happened before. */
  private static final long RELAPSES =
      VmTables.offset("MethodData::_compiler_counters._nof_overflow_recompiles");

  private static final int MANY_RELAPSES = 2;

  private Faults() {}

  /** Has C2 leave a method's faults to the interpreter again. Tells whether that is a change. */
  public static boolean forgive(VmMethod method) {
    long profile = Raw.UNSAFE.getLongVolatile(null, method.address + PROFILE);
    return profile != 0 && Raw.UNSAFE.getAndSetInt(null, profile + RELAPSES, 0) >= MANY_RELAPSES;
  }

  static void install() {
    Procedure p = new Procedure();
    Label no = p.label();
    Word profile = p.load(p.argument(0), PROFILE);
    p.jumpIfZero(profile, no);
    p.jumpIf(p.load(profile, RELAPSES, 4), Test.BELOW, Word.of(MANY_RELAPSES), no);
    p.give(Word.ONE);
    p.mark(no);
    p.give(Word.ZERO);
    KeptExceptions.watch(p.finish());
  }
}
