package fleetwarm.hotspot.seeder;

import fleetwarm.hotspot.code.Header;
import fleetwarm.hotspot.install.Discards;
import fleetwarm.hotspot.install.MethodState;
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

  private static final long NEVER = -1;

  private static final class Request {
    final long method;
    final int compileId;
    final int level;

    /** When the VM was last asked: the count of redefinitions, and the number of the old code. */
    long redefinitions = NEVER;

    int oldCode;

    Request(long method, int compileId, int level) {
      this.method = method;
      this.compileId = compileId;
      this.level = level;
    }
  }

  /**
   * Each stays until its compile has ended. The VM ignores one for a method that is still in a
   * compile, and fails a compile during which any class is redefined.
   */
  private final List<Request> waiting = new ArrayList<>();

  /** Has C2 replace a method's code if it is C2's, and its number is at most this. */
  void add(VmMethod method, int compileId) {
    add(method, compileId, Header.TOP_LEVEL);
  }

  /** The same by a method's id, at the next {@link #askAgain}. */
  void addLater(long method, int compileId) {
    waiting.add(new Request(method, compileId, Header.TOP_LEVEL));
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
    boolean isBusy = Steering.backlog() > 0;
    for (int i = waiting.size() - 1; i >= 0; i--) {
      Request request = waiting.get(i);
      if (isBusy && request.redefinitions == vm.redefinitions()) {
        continue; // There can be thousands of these, and this runs after each compile.
      }
      VmMethod method = vm.methodWith(request.method);
      if (method == null || isSettled(method, request)) {
        waiting.remove(i);
      } else {
        ask(method, request);
      }
    }
  }

  private static boolean isSettled(VmMethod method, Request request) {
    return request.redefinitions != NEVER
        && !method.hasFlags(Unpublished.METHOD_QUEUED)
        && (request.redefinitions == Vm.redefinitionsSoFar()
            || MethodState.compileIdOf(request.method) != request.oldCode);
  }

  private void add(VmMethod method, int compileId, int level) {
    waiting.add(new Request(method.id(), compileId, level));
    ask(method, waiting.getLast());
    if (isSettled(method, waiting.getLast())) {
      waiting.removeLast();
    }
  }

  private static void ask(VmMethod method, Request request) {
    if (request.redefinitions == NEVER) {
      Discards.demote(method, request.compileId);
    }
    if (method.hasFlags(Unpublished.METHOD_QUEUED) || isSettled(method, request)) {
      return;
    }
    long redefinitions = Vm.redefinitionsSoFar();
    request.oldCode = MethodState.compileIdOf(request.method);
    if (request.level == Header.TOP_LEVEL) {
      Steering.compile(method);
    } else {
      VmCompilers.compile(method, request.level);
    }
    request.redefinitions = redefinitions;
  }
}
