package fleetwarm.hotspot.seeder;

import fleetwarm.hotspot.seeder.Jit.Method;
import fleetwarm.hotspot.vm.LongMap;
import java.util.ArrayList;
import java.util.List;

/**
 * The methods that C2 takes before any other, in their order. C2 inlines no method whose code is
 * large, but knows that only once there is any. So each comes after all that it calls often, unless
 * an earlier release has told the sizes. See journal/callees-first.md.
 */
final class HottestFirst {
  /** C2 reorders its queue, so that is kept short. */
  static final int BACKLOG = 8;

  /** Among so many of the next methods, it looks for those whose callees have their code. */
  private static final int WINDOW = 64;

  /** Added to the rank of a method that only this seeder still needs. */
  private static final int LAST = 1 << 30;

  private static final class Step {
    final long id;
    final List<Step> callees = new ArrayList<>();
    int rank;
    boolean isInherited;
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

  boolean isEmpty() {
    return steps.isEmpty();
  }

  /** Adds a method that was hot in the last release. The lowest rank goes first. */
  void inherit(long id, int rank) {
    Step step = new Step(id);
    step.rank = rank;
    step.isInherited = true;
    insert(step);
  }

  /** Adds these methods, of which the most called is the first. */
  void order(List<Method> methods, Jit jit) {
    List<List<Long>> callees = jit.callees(methods);
    LongMap<Step> byVersion = new LongMap<>();
    List<Step> all = new ArrayList<>();
    for (Method method : methods) {
      all.add(new Step(method.id()));
      byVersion.put(method.version(), all.getLast());
    }
    for (int i = 0; i < all.size(); i++) {
      for (long version : callees.get(i)) {
        Step callee = byVersion.get(version);
        if (callee != null) {
          all.get(i).callees.add(callee);
        }
      }
    }
    for (List<Step> sorted = calleesFirst(all); !sorted.isEmpty(); ) {
      steps.add(sorted.removeLast());
    }
  }

  /** Fills C2's queue with the next methods. */
  void feed(Jit jit) {
    int passed = 0;
    for (int i = steps.size() - 1; i >= 0 && passed < WINDOW && jit.backlog() < BACKLOG; i--) {
      Step step = steps.get(i);
      if (waitsForCallee(step, jit) || isQueued(step, jit)) {
        passed++;
      } else if (step.isInherited && step.rank < LAST && jit.isPublished(step.id, false)) {
        step.rank += LAST;
        insert(steps.remove(i++));
      } else {
        Method method = jit.method(step.id);
        if (method != null && method.lacksCode()) {
          jit.compile(step.id, Jit.OPTIMIZED);
        }
        // Only now, as a redefinition may end the above.
        steps.remove(i).isAsked = true;
      }
    }
  }

  private void insert(Step step) {
    int place = steps.size();
    while (place > 0 && steps.get(place - 1).rank <= step.rank) {
      place--;
    }
    steps.add(place, step);
  }

  /** Drops each call that closes a cycle, so that no step waits for a later one. */
  private static List<Step> calleesFirst(List<Step> all) {
    List<Step> sorted = new ArrayList<>();
    List<Step> path = new ArrayList<>();
    for (Step root : all) {
      if (!root.isReached) {
        path.add(root);
      }
      while (!path.isEmpty()) {
        Step step = path.getLast();
        step.isReached = true;
        if (step.visited == step.callees.size()) {
          step.isPlaced = true;
          sorted.add(path.removeLast());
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

  private static boolean waitsForCallee(Step step, Jit jit) {
    for (Step callee : step.callees) {
      if (!callee.isAsked || isQueued(callee, jit)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isQueued(Step step, Jit jit) {
    Method method = jit.method(step.id);
    return method != null && method.isQueued() && !jit.isStopped();
  }
}
