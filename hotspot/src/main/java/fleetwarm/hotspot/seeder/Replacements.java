package fleetwarm.hotspot.seeder;

import fleetwarm.hotspot.install.Discards;
import fleetwarm.hotspot.record.Steering;
import fleetwarm.hotspot.vm.Unpublished;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmMethod;
import java.util.ArrayList;
import java.util.List;

/**
 * Has C2 compile methods again, whose code stays in use until then. In the interpreter a method
 * would need more stack than it does under plain {@code java}.
 */
final class Replacements {
  /** The ids of methods that were still in a compile, during which the VM ignores a request. */
  private final List<Long> waiting = new ArrayList<>();

  /** Replaces a method's code if it is C2's, and its number is at most this. */
  void add(VmMethod method, int compileId) {
    Discards.demote(method, compileId);
    if (!ask(method)) {
      waiting.add(method.id());
    }
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  void askAgain(Vm vm) {
    for (int i = waiting.size() - 1; i >= 0; i--) {
      VmMethod method = vm.methodWith(waiting.get(i));
      if (method == null || ask(method)) {
        waiting.remove(i);
      }
    }
  }

  private static boolean ask(VmMethod method) {
    if (method.hasFlags(Unpublished.METHOD_QUEUED)) {
      return false;
    }
    Steering.compile(method);
    return true;
  }
}
