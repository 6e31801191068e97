package fleetwarm.hotspot.seeder;

import fleetwarm.hotspot.install.MethodState;
import fleetwarm.hotspot.record.Compilation;
import fleetwarm.hotspot.vm.LongMap;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmMethod;
import java.util.List;

/**
 * The order in which a young JVM needs code, which is that in which C1 compiled it here. After a
 * wait C2 begins with the traffic's methods, and ends with the boot's. See journal/pack-order.md.
 */
final class Debuts {
  /** HotSpot's number for the earliest code that each method was seen with, by its address. */
  private LongMap<Integer> numbers = new LongMap<>();

  void note(List<VmMethod> methods) {
    for (VmMethod method : methods) {
      int number = MethodState.compileIdOf(method.id());
      if (number > 0 && numbers.get(method.address) == null) {
        numbers.put(method.address, number);
      }
    }
  }

  void forgetUnloaded(Vm vm) {
    numbers = vm.withoutUnloaded(numbers);
  }

  /** In a pack. */
  int placeOf(Compilation compilation) {
    Integer number = numbers.get(compilation.method().address);
    return number != null ? number : compilation.id();
  }
}
