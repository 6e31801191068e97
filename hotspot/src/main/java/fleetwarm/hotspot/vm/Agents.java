package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.jdk.Description.Hook;
import fleetwarm.hotspot.machine.Detours;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;

/** The JVM's last calls to its agents, which may wait for any of the service's threads. */
public final class Agents {
  private static final long DISMISS = dismissing();

  private Agents() {}

  /** Makes those calls now, and not at the halt. Only the thread that exits may, and only once. */
  public static void dismiss() {
    Native.run(DISMISS, null, null, 0, 0);
  }

  private static long dismissing() {
    // After its death the VM sends no event, so only the last call must not be repeated.
    long unload = once(Detours.callee(Hook.END_OF_AGENTS));
    new Detours().redirect(Hook.END_OF_AGENTS, unload);
    VmProcedure vm = new VmProcedure();
    vm.code.call(Detours.callee(Hook.END_OF_EXITING_THREAD), vm.thread);
    vm.code.call(Detours.callee(Hook.DEATH_OF_THE_VM));
    vm.code.call(unload);
    return vm.finish();
  }

  private static long once(long function) {
    Procedure p = new Procedure();
    Label done = p.label();
    Word wasCalled = Word.of(Raw.allocate(Integer.BYTES));
    p.jumpUnlessZero(p.exchange(wasCalled, 0, Word.ZERO, Word.ONE), done);
    p.passTo(function);
    p.mark(done);
    p.give(Word.ZERO);
    return p.finish();
  }
}
