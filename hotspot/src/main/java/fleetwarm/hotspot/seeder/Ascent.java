package fleetwarm.hotspot.seeder;

import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.record.Steering;
import fleetwarm.hotspot.vm.LongMap;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmMethod;
import java.util.ArrayList;
import java.util.List;

/**
 * The order of the compiles after a wait: the most called methods first, and each after all that it
 * calls often. C2 inlines no method whose code is large, but knows that only once there is any.
 */
final class Ascent {
  /** C2 reorders its queue, so that is kept short. */
  private static final int BACKLOG = 8;

  /** Among so many of the next methods, it looks for those whose callees have their code. */
  private static final int WINDOW = 64;

  /** One method, by its id. */
  static final class Step {
    final long id;
    final List<Step> callees = new ArrayList<>();
    int visited;
    boolean isReached;
    boolean isPlaced;
    boolean isAsked;

    Step(long id) {
      this.id = id;
    }
  }

  /** The next comes last. */
  private final List<Step> steps = new ArrayList<>();

  /** Takes the methods with the hottest first. */
  void plan(List<VmMethod> methods, CallGraph graph) {
    LongMap<Step> byAddress = new LongMap<>();
    List<Step> all = new ArrayList<>();
    for (VmMethod method : methods) {
      Step step = new Step(method.id());
      all.add(step);
      byAddress.put(method.address, step);
    }
    for (int i = 0; i < all.size(); i++) {
      for (long address : graph.calleesOf(methods.get(i))) {
        Step callee = address == 0 ? null : byAddress.get(address);
        if (callee != null) {
          all.get(i).callees.add(callee);
        }
      }
    }
    List<Step> sorted = calleesFirst(all);
    steps.clear();
    for (int i = sorted.size() - 1; i >= 0; i--) {
      steps.add(sorted.get(i));
    }
  }

  /** It drops each call that closes a cycle, so no step waits for a later one. */
  static List<Step> calleesFirst(List<Step> all) {
    List<Step> sorted = new ArrayList<>();
    List<Step> path = new ArrayList<>();
    for (Step root : all) {
      if (!root.isReached) {
        path.add(root);
      }
      while (!path.isEmpty()) {
        Step step = path.get(path.size() - 1);
        step.isReached = true;
        if (step.visited == step.callees.size()) {
          step.isPlaced = true;
          sorted.add(path.remove(path.size() - 1));
        } else if (step.callees.get(step.visited).isPlaced) {
          step.visited++;
        } else if (step.callees.get(step.visited).isReached) {
          step.callees.remove(step.visited);
        } else {
          path.add(step.callees.get(step.visited));
        }
      }
    }
    return sorted;
  }

  boolean hasMore() {
    return !steps.isEmpty();
  }

  /** Call it after each compile. */
  void feed(Vm vm) {
    int passed = 0;
    for (int i = steps.size() - 1; i >= 0 && passed < WINDOW && Steering.backlog() < BACKLOG; i--) {
      Step step = steps.get(i);
      if (waitsForCallee(step, vm) || isQueued(step, vm)) {
        passed++;
      } else {
        VmMethod method = vm.methodWith(step.id);
        if (method != null) {
          Sweep.compileIfLacking(method);
        }
        // Only now, as a redefinition may end the above.
        steps.remove(i).isAsked = true;
      }
    }
  }

  private static boolean waitsForCallee(Step step, Vm vm) {
    for (Step callee : step.callees) {
      if (!callee.isAsked || isQueued(callee, vm)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isQueued(Step step, Vm vm) {
    VmMethod method = vm.methodWith(step.id);
    return method != null && method.hasFlags(Unpublished.METHOD_QUEUED) && !Steering.isStopped();
  }
}
