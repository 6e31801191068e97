package fleetwarm.hotspot.install;

import fleetwarm.hotspot.code.Header;
import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.Symbols;
import fleetwarm.hotspot.machine.Symbols.Symbol;
import fleetwarm.hotspot.machine.UnsupportedJvm;
import fleetwarm.hotspot.vm.VmMethod;
import fleetwarm.hotspot.vm.VmProcedure;

/** Takes optimized code out of use. Frames that run it go on to their end. */
public final class Discards {
  private static final long DISCARD = procedure(false);
  private static final long DEMOTE = procedure(true);

  /** The level of C1's code that collects no profile, and that the VM leaves alone. */
  private static final int PLAIN_LEVEL = 1;

  private static final int COUNTING_LEVEL = 2;
  private static final int PROFILING_LEVEL = 3;

  private Discards() {}

  /**
   * Leaves C1's code that profiles in use, but has the VM take it for code that only counts. So the
   * VM replaces it once its method has had another thousand calls.
   */
  public static void outdateProfilingCode() {
    Procedure p = new Procedure();
    Label keep = p.label();
    Word code = p.argument(1);
    p.jumpIf(p.load(code, Header.LEVEL, 1), Test.UNEQUAL, Word.of(PROFILING_LEVEL), keep);
    p.jumpIf(p.withSign(p.load(code, Header.ENTRY_BCI, 4)), Test.UNEQUAL, Word.of(-1), keep);
    p.store(code, Header.LEVEL, Word.of(COUNTING_LEVEL), 1);
    p.mark(keep);
    p.give(Word.ZERO);
    VmProcedure vm = new VmProcedure();
    Reliances.visitAllCode(vm.code, vm.code.buffer(Long.BYTES), p.finish());
    Native.run(vm.finish(), null, null, 0, 0);
  }

  /** Discards a method's code if it is of C2's level, and its number is at most this. */
  public static void discard(VmMethod method, int compileId) {
    Native.run(DISCARD, null, null, method.address, compileId);
  }

  /**
   * Leaves such code in use, but has the VM take it for that of a lower level. A request to C2 is
   * then heard, and its code takes the place of this.
   */
  public static void demote(VmMethod method, int compileId) {
    Native.run(DEMOTE, null, null, method.address, compileId);
  }

  /**
   * Each update of JDK 25 so far takes the reason, which is for its logs, in another form. JDK 21
   * takes none.
   */
  static void makeNotEntrant(Procedure p, Word code) {
    Symbol function = Symbols.find(Unexported.NMETHOD_MAKE_NOT_ENTRANT);
    long reason =
        switch (function.name().substring(Unexported.NMETHOD_MAKE_NOT_ENTRANT.length() - 1)) {
          case "v" -> 0;
          case "PKc" -> Raw.allocate("not used");
          case "NS_12ChangeReasonE" -> Unpublished.CHANGE_NOT_USED;
          case "NS_18InvalidationReasonE" -> Unpublished.REASON_NOT_USED;
          default -> throw new UnsupportedJvm("it takes code out of use in an unknown way");
        };
    p.call(function.address(), code, Word.of(reason));
  }

  private static long procedure(boolean demotes) {
    VmProcedure vm = new VmProcedure();
    Procedure p = vm.code;
    Label keep = p.label();
    Word code = p.load(vm.a, VmMethod.CODE);
    p.jumpIfZero(code, keep);
    p.jumpIf(p.load(code, Header.LEVEL, 1), Test.UNEQUAL, Word.of(Header.TOP_LEVEL), keep);
    p.jumpIf(vm.b, Test.BELOW, p.load(code, Header.COMPILE_ID, 4), keep);
    if (demotes) {
      p.store(code, Header.LEVEL, Word.of(PLAIN_LEVEL), 1);
    } else {
      makeNotEntrant(p, code);
    }
    p.mark(keep);
    return vm.finish();
  }
}
