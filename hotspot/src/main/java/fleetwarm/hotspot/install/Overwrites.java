package fleetwarm.hotspot.install;

import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmMethod;
import fleetwarm.hotspot.vm.VmStatics;

/** Tells from its traces whether the service may have overwritten static finals. */
public final class Overwrites {
  private Overwrites() {}

  public static boolean mayHaveHit(Class<?> holder, Vm vm) {
    return VmStatics.hasNativeIds(holder)
        || (VmStatics.wasReflectedOn(holder) && wasAskedForAStatic(vm));
  }

  static boolean wasAskedForAStatic(Vm vm) {
    VmMethod asker =
        vm.classOf(Raw.UNSAFE.getClass())
            .method("staticFieldOffset", "(Ljava/lang/reflect/Field;)J");
    return asker == null || MethodState.callsOf(asker) > 0;
  }
}
