package fleetwarm.hotspot.handover;

import fleetwarm.hotspot.code.Header;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.UnsupportedJvm;
import fleetwarm.hotspot.machine.VmTables;
import fleetwarm.hotspot.vm.C1Reports;
import fleetwarm.hotspot.vm.Stacks;
import fleetwarm.hotspot.vm.VmCompilers;
import fleetwarm.hotspot.vm.VmMethod;
import fleetwarm.hotspot.vm.VmProcedure;

/**
 * Keeps a deep recursion out of the code that a hand-over has had C1 make, whose frames can be ten
 * times C2's. A thread that reports from such code deep in its stack waits for C2's. So at most a
 * thousand more levels get the large frames, and the second half of a doubled stack holds those.
 */
final class Descents {
  /** A spare bit among a method's flags. */
  private static final int HANDED_OVER = 1 << 30;

  /** A thread is deep in its stack if it uses more than one part in 2 to this power. */
  private static final int DEEP_SHIFT = 4;

  /**
   * The most methods of one recursion that go together. Their frames take under a thousandth of a
   * usual stack.
   */
  static final int LONGEST_CYCLE = 6;

  private static final int WAIT_US = 1000;

  /** The compilers may have been stopped. Nobody waits for that method again. */
  private static final int MOST_WAITS = 10_000;

  private static final boolean IS_HOOKED = hook();

  private Descents() {}

  /** Without this, any method may turn out to be part of a recursion that no longer fits. */
  static boolean areGuarded() {
    return Stacks.areDoubled() && IS_HOOKED;
  }

  /** Call it before the method gets C1's code. */
  static void guard(VmMethod method) {
    method.addFlags(HANDED_OVER);
  }

  private static boolean hook() {
    try {
      C1Reports.add(hearingReports());
      return true;
    } catch (UnsupportedJvm builtOtherwise) {
      return false;
    }
  }

  private static long hearingReports() {
    Procedure p = new Procedure();
    Label usual = p.label();
    Word method = p.load(p.argument(0), 0);
    Word thread = p.argument(6);
    p.jumpIfZero(flagOf(p, method, HANDED_OVER), usual);
    Word base = p.load(thread, VmTables.offset("JavaThread::_stack_base"));
    Word size = p.load(thread, VmTables.offset("JavaThread::_stack_size"));
    p.jumpIf(p.subtract(base, p.buffer(0)), Test.BELOW, p.shift(size, -DEEP_SHIFT), usual);

    VmCompilers.request(p, p.argument(0), Word.of(Header.TOP_LEVEL), thread);
    Word waits = p.variable(Word.of(MOST_WAITS));
    Label again = p.here();
    p.jumpIfZero(flagOf(p, method, Unpublished.METHOD_QUEUED), usual);
    VmProcedure.leaveVm(p, thread);
    p.call(Native.function("usleep"), Word.of(WAIT_US));
    VmProcedure.enterVm(p, thread);
    p.set(waits, p.add(waits, -1));
    p.jumpUnlessZero(waits, again);
    p.setBits(method, VmMethod.FLAGS, HANDED_OVER, false);
    p.mark(usual);
    p.passTo(C1Reports.next());
    return p.finish();
  }

  private static Word flagOf(Procedure p, Word method, int flag) {
    return p.and(p.load(method, VmMethod.FLAGS, 4), flag);
  }
}
