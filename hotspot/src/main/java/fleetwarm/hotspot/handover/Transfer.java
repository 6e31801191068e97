package fleetwarm.hotspot.handover;

import fleetwarm.hotspot.vm.LongMap;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmCompilers;
import fleetwarm.hotspot.vm.VmMethod;
import java.util.ArrayList;
import java.util.List;

/**
 * Moves a group of code to the JVM's own compilers. C2 inlines well only what has a profile, and
 * shared code collects none. So each method in the group, and each that is inlined there, has its
 * shared code displaced by C1's, from which the VM goes on to C2 as it does under plain {@code
 * java}.
 */
final class Transfer {
  private static final int WITH_PROFILE = 3;

  /** What profiling and both compilers take for a method, and for each byte of its bytecode. */
  private static final long METHOD_NS = 500_000;

  private static final long BYTE_NS = 35_000;

  private final Holdings shared;
  private final OptimizedCode optimized = new OptimizedCode();

  /** Code that was in a group, by its number; true until it is deoptimized. */
  private final LongMap<Boolean> outdated = new LongMap<>();

  private final LongMap<Boolean> handicapped = new LongMap<>();

  private long spentNs;
  private long lackingNs = Long.MAX_VALUE;
  private int methods;

  Transfer(Holdings shared) {
    this.shared = shared;
  }

  /** An estimate of all that transfers have cost. */
  long spentNs() {
    return spentNs;
  }

  /** The least that a budget has been too small by since the last call, or the greatest long. */
  long takeLackingNs() {
    long leastNs = lackingNs;
    lackingNs = Long.MAX_VALUE;
    return leastNs;
  }

  int methods() {
    return methods;
  }

  /**
   * Ends code that has outlived the transfer of its group, and tells whether this is such. It is a
   * frame that never returns, or code that C2 made here while its callees had no profile.
   */
  boolean endIfOutdated(int compileId) {
    Boolean isToEnd = outdated.get(compileId);
    if (isToEnd != null && isToEnd) {
      outdated.put(compileId, false);
      optimized.deoptimize(compileId);
    }
    return isToEnd != null;
  }

  /** Tells whether a group's first code is shared, and slower for that than C2's would be here. */
  boolean isHandicapped(List<Integer> group, Vm vm) {
    Boolean verdict = handicapped.get(group.getFirst());
    if (verdict == null) {
      List<VmMethod> own = membersOf(List.of(group.getFirst()), vm);
      boolean isShared = false;
      for (VmMethod method : own) {
        isShared |= shared.serves(method.id());
      }
      verdict =
          isShared && (Handicaps.dominate(own, vm) || Handicaps.dominate(membersOf(group, vm), vm));
      handicapped.put(group.getFirst(), verdict);
    }
    return verdict;
  }

  /**
   * Does nothing if the group has no shared code, may be a recursion, or would take all spending
   * past the budget.
   *
   * @return the id of the method whose code is the group's first, or 0 if that was not moved
   */
  long move(List<Integer> group, long budgetNs, Vm vm) {
    List<VmMethod> members = membersOf(group, vm);
    List<VmMethod> served = new ArrayList<>();
    long costNs = 0;
    for (VmMethod method : members) {
      costNs += METHOD_NS + BYTE_NS * method.codeSize();
      if (shared.serves(method.id())) {
        served.add(method);
      }
    }
    if (served.isEmpty() || Recursions.mayBeAmong(members)) {
      return 0;
    }
    if (spentNs + costNs > budgetNs) {
      lackingNs = Math.min(lackingNs, spentNs + costNs - budgetNs);
      return 0;
    }
    spentNs += costNs;
    methods += served.size();
    long first = 0;
    for (VmMethod method : members) {
      first = shared.optimizedCodeOf(method.id()) == group.getFirst() ? method.id() : first;
      shared.release(method);
    }
    for (VmMethod method : served) {
      VmCompilers.compile(method, WITH_PROFILE);
    }
    for (int compileId : group) {
      outdated.put(compileId, true);
    }
    return first;
  }

  private List<VmMethod> membersOf(List<Integer> group, Vm vm) {
    List<VmMethod> members = new ArrayList<>();
    LongMap<Boolean> known = new LongMap<>();
    for (int compileId : group) {
      for (long id : optimized.methodsIn(compileId)) {
        VmMethod method = known.get(id) == null ? vm.methodWith(id) : null;
        known.put(id, true);
        if (method != null) {
          members.add(method);
        }
      }
    }
    return members;
  }
}
