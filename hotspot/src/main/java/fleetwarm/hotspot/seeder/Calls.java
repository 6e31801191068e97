package fleetwarm.hotspot.seeder;

import fleetwarm.hotspot.install.MethodState;
import fleetwarm.hotspot.vm.Loaders;
import fleetwarm.hotspot.vm.Redefined;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmMethod;

/** Tells from the interpreter's counts what has happened in this JVM. */
final class Calls {
  private final Loaders loaders;

  Calls(Loaders loaders) {
    this.loaders = loaders;
  }

  /** A method that this JDK lacks counts as called. */
  boolean wasCalled(Class<?> type, String name, String descriptor) {
    Vm vm = new Vm(loaders);
    try {
      VmMethod method = vm.classOf(type).method(name, descriptor);
      return method == null || MethodState.callsOf(method) > 0;
    } catch (Redefined e) {
      return wasCalled(type, name, descriptor);
    } finally {
      vm.release();
    }
  }
}
