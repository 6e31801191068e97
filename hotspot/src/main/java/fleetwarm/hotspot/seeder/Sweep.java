package fleetwarm.hotspot.seeder;

import fleetwarm.hotspot.code.Header;
import fleetwarm.hotspot.heritage.Heir;
import fleetwarm.hotspot.heritage.ProfileWriter;
import fleetwarm.hotspot.install.MethodState;
import fleetwarm.hotspot.install.OwnCode;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;
import fleetwarm.hotspot.names.Routine;
import fleetwarm.hotspot.record.Steering;
import fleetwarm.hotspot.vm.Exclusions;
import fleetwarm.hotspot.vm.LongMap;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmFlags;
import fleetwarm.hotspot.vm.VmMethod;
import fleetwarm.sharing.Division;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * Asks C2 for the methods that a seeder would otherwise never hear of: those that it compiled
 * before the tap was open, those that the service does not call again, and those that never get
 * hot.
 */
final class Sweep {
  /** C1's code for a method that C2 could not improve. */
  private static final int TRIVIAL_LEVEL = 1;

  private static final long LUKEWARM = ProfileWriter.LUKEWARM;
  private static final int MANY_METHODS = 200;
  private static final int BATCH = 32;

  /** An heir's compiles are shorter. */
  private static final int HEIRS_BATCH = 160;

  /** The VM ignores a request for a method that has just been queued for C1. */
  private static final int MOST_REQUESTS = 2;

  /** With fewer, a loop is over before an instance could give its method any code. */
  private static final int SOME_CALLS = 3;

  /** As in HotSpot's own thresholds. */
  private static final int TURNS_PER_CALL = 8;

  private static final long COUNT_NS = 500_000_000;
  private static final long PROFILE = VmTables.offset("Method::_method_data");

  private LongMap<Integer> asked = new LongMap<>();

  private final Disuse disuse = new Disuse();
  private long nextCountNs = System.nanoTime();

  /** By their ids, the warmest last. */
  private final List<Long> lukewarm = new ArrayList<>();

  /** Replaces all of C2's code whose number is at most this. */
  void replaceUpTo(int compileId, Replacements replacements, Vm vm) {
    for (VmMethod method : compiledOrCalled(vm, Long.MAX_VALUE)) {
      if (MethodState.of(method).isOptimized()) {
        replacements.add(method, compileId);
      }
    }
  }

  /** A proxy's methods cannot travel, so a caller that inlined one would be compiled in vain. */
  static void keepProxiesApart(Vm vm) {
    for (Class<?> type : vm.loadedClasses()) {
      if (VmClass.isProxy(type) && VmClass.isLinked(type)) {
        VmClass proxy = vm.classOf(type);
        for (int i = 0; i < proxy.methodCount(); i++) {
          proxy.method(i).addFlags(VmMethod.DONT_INLINE);
        }
      }
    }
  }

  /** Has all methods with C2's code collect profiles again. */
  void profileAgain(Replacements replacements, Vm vm) {
    for (VmMethod method : compiledOrCalled(vm, Long.MAX_VALUE)) {
      if (MethodState.of(method).isOptimized()) {
        replacements.profileAgain(method);
      }
    }
  }

  /**
   * Asks for each hot method without C2's code. Returns whether any code is still to come. A method
   * has its code a moment before the record is read, and counts as queued until then.
   */
  boolean compileHot(Vm vm) {
    long hot = VmFlags.get("Tier4InvocationThreshold");
    boolean pending = false;
    for (VmMethod method : compiledOrCalled(vm, Math.min(hot, LUKEWARM))) {
      boolean isHot = heatOf(method) >= hot;
      if (method.hasFlags(Unpublished.METHOD_QUEUED)) {
        pending |= isHot || asked.get(method.address) != null || !lacksCode(method);
      } else if (isHot && lacksCode(method)) {
        pending |= ask(method);
      }
    }
    return pending;
  }

  /**
   * Notes the methods that the seeder does without, as they are far from hot or inlined in all
   * their callers. Each instance would interpret them and then give them to C1. In a small program,
   * most calls of the JDK's are our own, so those are left out there.
   */
  void findLukewarm(Vm vm) {
    List<VmMethod> found = hottestFirst(vm, LUKEWARM);
    int ofTheService = 0;
    for (VmMethod method : found) {
      ofTheService += isOfTheJdk(method) ? 0 : 1;
    }
    lukewarm.clear();
    for (int i = found.size() - 1; i >= 0; i--) {
      VmMethod method = found.get(i);
      if ((ofTheService >= MANY_METHODS || !isOfTheJdk(method))
          && asked.get(method.address) == null
          && lacksCode(method)) {
        lukewarm.add(method.id());
      }
    }
  }

  List<VmMethod> hottestFirst(Vm vm, long leastHeat) {
    List<VmMethod> found = new ArrayList<>();
    for (VmMethod method : compiledOrCalled(vm, leastHeat)) {
      if (heatOf(method) >= leastHeat) {
        found.add(method);
      }
    }
    long[] byHeat = new long[found.size()];
    for (int i = 0; i < byHeat.length; i++) {
      byHeat[i] = Math.min(heatOf(found.get(i)), Integer.MAX_VALUE) << Integer.SIZE | i;
    }
    Arrays.sort(byHeat);
    List<VmMethod> sorted = new ArrayList<>();
    for (int i = byHeat.length - 1; i >= 0; i--) {
      sorted.add(found.get((int) byHeat[i]));
    }
    return sorted;
  }

  static void compileIfLacking(VmMethod method) {
    if (lacksCode(method) && mayCompile(method)) {
      Steering.compile(method);
    }
  }

  private static boolean mayCompile(VmMethod method) {
    return method.codeSize() > 0 && !Exclusions.has(method);
  }

  void forgetUnloaded(Vm vm) {
    asked = vm.withoutUnloaded(asked);
  }

  boolean hasLukewarm() {
    return !lukewarm.isEmpty();
  }

  /**
   * Asks for a few at a time, so that a method which turns hot need not wait behind them all. It
   * passes over those that other seeders have published meanwhile, and those for which an heir
   * still waits.
   */
  void compileSomeLukewarm(Vm vm, Division division, Heir heir, boolean hurries) {
    int batch = heir.hasHeritage() ? HEIRS_BATCH : BATCH;
    if (heir.hasHeritage()) {
      countCalls(vm);
    }
    for (int taken = 0; taken < batch && !lukewarm.isEmpty(); ) {
      int next = lukewarm.size() - 1 - division.next(lukewarm.size());
      VmMethod method = vm.methodWith(lukewarm.get(next));
      if (method != null
          && (hurries || !heir.isTooEarlyFor(method))
          && takeOn(method, division, heir)) {
        taken++;
      }
      // Only now, as a redefinition may end the above.
      lukewarm.remove(next);
    }
  }

  /** Tells whether the method is this seeder's to compile. */
  private boolean takeOn(VmMethod method, Division division, Heir heir) {
    boolean isDisused = disuse.has(method.address, heatOf(method));
    // Another cohort's heir may have had no use for it.
    boolean anyCodeWillDo = isDisused || !heir.hasHeritage();
    if (!division.isWanted(Routine.of(method).toString(), anyCodeWillDo)) {
      return false;
    }
    if (lacksCode(method) && !method.hasFlags(Unpublished.METHOD_QUEUED)) {
      if (isDisused) {
        heir.expectDisused(method);
      }
      ask(method);
    }
    return true;
  }

  private void countCalls(Vm vm) {
    if (disuse.hasSeenEnough() || System.nanoTime() - nextCountNs < 0) {
      return;
    }
    for (long id : lukewarm) {
      VmMethod method = vm.methodWith(id);
      if (method != null) {
        disuse.count(method.address, heatOf(method), !isOfTheJdk(method));
      }
    }
    nextCountNs = System.nanoTime() + COUNT_NS;
  }

  /** Its calls, and for a method that is called again and again, the turns of its loops too. */
  private static long heatOf(VmMethod method) {
    long calls = MethodState.callsOf(method);
    long profile = Raw.UNSAFE.getLongVolatile(null, method.address + PROFILE);
    return calls < SOME_CALLS || profile == 0
        ? calls
        : calls + (Raw.i4(profile + Unpublished.PROFILE_TURNS) >>> 1) / TURNS_PER_CALL;
  }

  private static boolean lacksCode(VmMethod method) {
    int level = MethodState.of(method).level();
    return level != Header.TOP_LEVEL && level != TRIVIAL_LEVEL;
  }

  private static boolean isOfTheJdk(VmMethod method) {
    return method.holder.mirror().getClassLoader() == null;
  }

  /** Tells whether it has asked now. */
  private boolean ask(VmMethod method) {
    int times = Objects.requireNonNullElse(asked.get(method.address), 0);
    if (times == MOST_REQUESTS) {
      return false;
    }
    boolean asks = mayCompile(method);
    if (asks) {
      Steering.compile(method);
    }
    asked.put(method.address, times + 1);
    return asks;
  }

  List<VmMethod> compiled(Vm vm) {
    return compiledOrCalled(vm, Long.MAX_VALUE);
  }

  private List<VmMethod> compiledOrCalled(Vm vm, long calls) {
    List<VmMethod> methods = new ArrayList<>();
    for (Class<?> type : vm.loadedClasses()) {
      if (!type.isArray() && !type.isPrimitive() && VmClass.isLinked(type) && !OwnCode.has(type)) {
        VmClass linked = vm.classOf(type);
        for (int i = 0; i < linked.methodCount(); i++) {
          VmMethod method = linked.method(i);
          if (method.hasCode() || heatOf(method) >= calls) {
            methods.add(method);
          }
        }
      }
    }
    return methods;
  }
}
