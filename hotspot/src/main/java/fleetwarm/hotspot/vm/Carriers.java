package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.machine.Native;

/** Finds the virtual thread that a platform thread carries. */
public final class Carriers {
  private static final long CARRIED = carried();

  private Carriers() {}

  /** Gives the thread itself if it carries none. It must not be able to end meanwhile. */
  public static Thread runningOn(Thread carrier) {
    long record = VmThread.of(carrier);
    return record != 0 && Native.fetch(CARRIED, null, null, record, 0) instanceof Thread running
        ? running
        : carrier;
  }

  private static long carried() {
    VmProcedure vm = new VmProcedure();
    vm.give(
        vm.code.call(VmProcedure.MAKE_HANDLE, vm.code.call(Unexported.JAVA_THREAD_VTHREAD, vm.a)));
    return vm.finish();
  }
}
