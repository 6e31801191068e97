package fleetwarm.hotspot.handover;

import fleetwarm.hotspot.install.Descents;
import fleetwarm.hotspot.install.RawAccessors;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.record.VmProfile;
import fleetwarm.hotspot.vm.LongMap;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmClass;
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
  static final long NEVER = Long.MAX_VALUE;

  private static final int WITH_PROFILE = 3;

  /**
   * The most methods of one recursion that go together. Their frames take under a thousandth of a
   * usual stack.
   */
  private static final int LONGEST_CYCLE = 6;

  /** What profiling and both compilers take for a method, and for each byte of its bytecode. */
  private static final long METHOD_NS = 500_000;

  private static final long BYTE_NS = 35_000;

  private final Holdings shared;
  private final OptimizedCode optimized = new OptimizedCode();

  /** Code that was in a group, by its number; true until it is deoptimized. */
  private final LongMap<Boolean> outdated = new LongMap<>();

  private final LongMap<Boolean> handicapped = new LongMap<>();

  /** The ids of methods that C1 is at, and of those that keep their code until it is done. */
  private final List<Long> inlined = new ArrayList<>();

  private final List<Long> heads = new ArrayList<>();

  private long spentNs;
  private int methods;

  Transfer(Holdings shared) {
    this.shared = shared;
  }

  /** An estimate of all that transfers have cost. */
  long spentNs() {
    return spentNs;
  }

  int methods() {
    return methods;
  }

  /**
   * Ends code that has outlived the transfer of its group, and tells whether this is such. It is a
   * frame that never returns, or code that C2 made here while its callees had no profile.
   */
  boolean endIfOutdated(int compileId, Vm vm) {
    Boolean isToEnd = outdated.get(compileId);
    if (isToEnd != null && isToEnd && !displace(compileId, vm)) {
      outdated.put(compileId, false);
      optimized.deoptimize(compileId);
    }
    return isToEnd != null;
  }

  /** Code that still takes calls must make way for C1's, or a recursion would be interpreted. */
  private boolean displace(int compileId, Vm vm) {
    for (VmMethod method : membersOf(List.of(compileId), vm)) {
      if (shared.optimizedCodeOf(method.id()) == compileId) {
        profile(method);
        return true;
      }
    }
    return false;
  }

  /** Tells whether a group's first code is shared, and slower for that than C2's would be here. */
  boolean isHandicapped(List<Integer> group, Vm vm) {
    long key = (long) group.size() << Integer.SIZE | group.getFirst();
    Boolean verdict = handicapped.get(key);
    if (verdict == null) {
      List<VmMethod> own = membersOf(List.of(group.getFirst()), vm);
      boolean isShared = false;
      for (VmMethod method : own) {
        isShared |= shared.serves(method.id());
      }
      verdict =
          isShared && (Handicaps.dominate(own, vm) || Handicaps.dominate(membersOf(group, vm), vm));
      handicapped.put(key, verdict);
    }
    return verdict;
  }

  /** What a move would take. {@link #NEVER} if it has no shared code, or may be a recursion. */
  long costNs(List<Integer> group, Vm vm) {
    List<VmMethod> members = membersOf(group, vm);
    boolean servesAny = false;
    for (VmMethod method : members) {
      servesAny = servesAny || shared.serves(method.id());
    }
    if (!servesAny) {
      return NEVER;
    }
    // A deep thread would have to wait for C2, so a cycle goes only if it is known to be slow.
    int cycle = Recursions.longestAmong(members);
    return (cycle == 0 || (cycle <= LONGEST_CYCLE && isHandicapped(group, vm)))
            && Descents.allowHandOvers()
        ? costOfNs(members)
        : NEVER;
  }

  private static long costOfNs(List<VmMethod> members) {
    long costNs = 0;
    for (VmMethod method : members) {
      costNs += METHOD_NS + BYTE_NS * method.codeSize();
    }
    return costNs;
  }

  /** Returns the id of the method whose code is the group's first, or 0 if that was not moved. */
  long move(List<Integer> group, Vm vm) {
    long costNs = outdated.get(group.getFirst()) == null ? costNs(group, vm) : NEVER;
    if (costNs == NEVER) {
      return 0;
    }
    spentNs += costNs;
    return move(group, membersOf(group, vm));
  }

  /** Call it before asking about code that may have been made since the last call. */
  void survey() {
    optimized.survey();
  }

  private long move(List<Integer> group, List<VmMethod> members) {
    long first = 0;
    for (VmMethod method : members) {
      int code = shared.optimizedCodeOf(method.id());
      boolean isServed = shared.serves(method.id());
      first = code == group.getFirst() ? method.id() : first;
      methods += isServed ? 1 : 0;
      // The interpreter would have no profile of it by the time that a deep thread needs C2's code.
      boolean ranOnlyInlined =
          Descents.wasShared(method)
              && method.codeSize() > 0
              && !method.hasCode()
              && VmClass.isInitialized(method.holder.mirror());
      Descents.guardHandOver(method);
      shared.release(method);
      if (group.contains(code)) {
        heads.add(method.id());
      } else if (isServed || ranOnlyInlined) {
        inlined.add(method.id());
        profile(method);
      }
    }
    for (int compileId : group) {
      outdated.put(compileId, true);
    }
    return first;
  }

  /**
   * Ends the moves whose inlined methods have C1's code. A caller that went sooner could reach C2
   * while its callees still have their large code and no profile, and so not inline them.
   */
  void proceed(Vm vm) {
    for (; !inlined.isEmpty(); inlined.removeLast()) {
      VmMethod method = vm.methodWith(inlined.getLast());
      if (method != null && method.hasFlags(Unpublished.METHOD_QUEUED)) {
        return;
      }
    }
    for (; !heads.isEmpty(); heads.removeLast()) {
      VmMethod method = vm.methodWith(heads.getLast());
      if (method != null) {
        profile(method);
      }
    }
  }

  /** The VM would not have a method profiled again whose calls from the boot are enough. */
  private static void profile(VmMethod method) {
    if (RawAccessors.isLeftToTheService(method)) {
      return;
    }
    VmProfile earlier = VmProfile.of(method);
    if (earlier != null) {
      earlier.countAnew();
    }
    VmCompilers.compile(method, WITH_PROFILE);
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
