package fleetwarm.hotspot.install;

import fleetwarm.hotspot.code.Header;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.vm.Unpublished;
import fleetwarm.hotspot.vm.VmMethod;
import fleetwarm.hotspot.vm.VmProcedure;

/** Takes optimized code out of use. Frames that run it go on to their end. */
public final class Discards {
  static final long MAKE_NOT_ENTRANT =
      Libjvm.symbol("_ZN7nmethod16make_not_entrantENS_18InvalidationReasonE");
  private static final long DISCARD = discard();

  private Discards() {}

  /** Discards a method's code if it is of C2's level, and its number is at most this. */
  public static void discard(VmMethod method, int compileId) {
    Native.run(DISCARD, null, null, method.address, compileId);
  }

  private static long discard() {
    VmProcedure vm = new VmProcedure();
    Procedure p = vm.code;
    Label keep = p.label();
    Word code = p.load(vm.a, VmMethod.CODE);
    p.jumpIfZero(code, keep);
    p.jumpIf(p.load(code, Header.LEVEL, 1), Test.UNEQUAL, Word.of(Header.TOP_LEVEL), keep);
    p.jumpIf(vm.b, Test.BELOW, p.load(code, Header.COMPILE_ID, 4), keep);
    p.call(MAKE_NOT_ENTRANT, code, Word.of(Unpublished.REASON_NOT_USED));
    p.mark(keep);
    return vm.finish();
  }
}
