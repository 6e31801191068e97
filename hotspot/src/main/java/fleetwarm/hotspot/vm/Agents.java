package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.jdk.Description.Hook;
import fleetwarm.hotspot.machine.Detours;
import fleetwarm.hotspot.machine.Native;

/** The JVM's last calls to its agents, which may wait for any of the service's threads. */
public final class Agents {
  private Agents() {}

  /** Makes those calls now, and not at the halt. Only the thread that exits may, and only once. */
  public static void dismiss() {
    VmProcedure vm = new VmProcedure();
    vm.code.call(Detours.callee(Hook.END_OF_EXITING_THREAD), vm.thread);
    vm.code.call(Detours.callee(Hook.DEATH_OF_THE_VM));
    vm.code.call(Detours.callee(Hook.END_OF_AGENTS));
    long calls = vm.finish();
    // After its death the VM sends no event, so only the last must not be repeated.
    new Detours().leaveOut(Hook.END_OF_AGENTS);
    Native.run(calls, null, null, 0, 0);
  }
}
