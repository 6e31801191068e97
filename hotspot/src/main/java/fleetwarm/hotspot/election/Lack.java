package fleetwarm.hotspot.election;

import fleetwarm.hotspot.install.MethodState;
import fleetwarm.hotspot.install.RunningCode;
import fleetwarm.hotspot.names.Routine;
import fleetwarm.hotspot.vm.Loaders;
import fleetwarm.hotspot.vm.LongMap;
import fleetwarm.hotspot.vm.Redefined;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmMethod;
import fleetwarm.sharing.Sharing;

/**
 * Counts the service's methods that run this JVM's own C2 code, and have no entry. The JDK's are
 * left out, as the agent's work makes some of them hot.
 */
final class Lack {
  private final Loaders loaders = new Loaders();

  /** Gives 0 if there are no more than {@code bar}, which is mostly quick to see. */
  int above(int bar, Sharing<?> sharing) {
    long[] holders = RunningCode.localHolders();
    if (holders.length <= bar) {
      return 0;
    }
    LongMap<Boolean> compiled = new LongMap<>();
    for (long holder : holders) {
      compiled.put(holder, true);
    }
    Vm vm = new Vm(loaders);
    try {
      int lacking = 0;
      for (Class<?> type : vm.loadedClasses()) {
        if (!type.isHidden() && compiled.get(VmClass.addressOf(type)) != null) {
          lacking += in(vm.classOf(type), sharing);
        }
      }
      return lacking > bar ? lacking : 0;
    } catch (Redefined e) {
      return 0;
    } finally {
      vm.release();
    }
  }

  private static int in(VmClass type, Sharing<?> sharing) {
    int lacking = 0;
    for (int i = 0; i < type.methodCount(); i++) {
      VmMethod method = type.method(i);
      if (method.hasCode()
          && MethodState.of(method).isOptimized()
          && sharing.find(Routine.of(method).toString()) < 0) {
        lacking++;
      }
    }
    return lacking;
  }
}
