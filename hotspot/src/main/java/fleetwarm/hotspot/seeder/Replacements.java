package fleetwarm.hotspot.seeder;

import fleetwarm.hotspot.code.Header;
import fleetwarm.hotspot.install.Discards;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.record.Steering;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmCompilers;
import fleetwarm.hotspot.vm.VmMethod;
import java.util.ArrayList;
import java.util.List;

/**
 * Has methods compiled again, whose code stays in use until then. In the interpreter a method would
 * need more stack than it does under plain {@code java}.
 */
final class Replacements {
  private static final int WITH_PROFILE = 3;

  private record Request(long method, int level) {}

  /** For methods that were still in a compile, during which the VM ignores a request. */
  private final List<Request> waiting = new ArrayList<>();

  /** Has C2 replace a method's code if it is C2's, and its number is at most this. */
  void add(VmMethod method, int compileId) {
    add(method, compileId, Header.TOP_LEVEL);
  }

  /** Puts code that profiles in the place of C2's. Its frames are as large as in a young JVM. */
  void profileAgain(VmMethod method) {
    if (!method.hasFlags(Unpublished.METHOD_NOT_FOR_C1)) {
      add(method, Integer.MAX_VALUE, WITH_PROFILE);
    }
  }

  /** Puts C1's code in the place of C2's for good. The VM then takes the profiling out of it. */
  void leaveToC1(VmMethod method) {
    if (VmCompilers.hasCompilerFor(WITH_PROFILE)
        && !method.hasFlags(Unpublished.METHOD_NOT_FOR_C1)) {
      method.addFlags(Unpublished.METHOD_NOT_FOR_C2);
      profileAgain(method);
    }
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  void askAgain(Vm vm) {
    for (int i = waiting.size() - 1; i >= 0; i--) {
      VmMethod method = vm.methodWith(waiting.get(i).method);
      if (method == null || ask(method, waiting.get(i).level)) {
        waiting.remove(i);
      }
    }
  }

  private void add(VmMethod method, int compileId, int level) {
    Discards.demote(method, compileId);
    if (!ask(method, level)) {
      waiting.add(new Request(method.id(), level));
    }
  }

  private static boolean ask(VmMethod method, int level) {
    if (method.hasFlags(Unpublished.METHOD_QUEUED)) {
      return false;
    }
    if (level == Header.TOP_LEVEL) {
      Steering.compile(method);
    } else {
      VmCompilers.compile(method, level);
    }
    return true;
  }
}
