package fleetwarm.hotspot.seeder;

import fleetwarm.hotspot.graal.Origins;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmConfig;
import fleetwarm.hotspot.vm.VmLoader;
import fleetwarm.hotspot.vm.VmMethod;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * Walks all loaded classes, and notes when each was initialized and when its methods became hot.
 */
final class Census {
  /**
   * How long after a method is warm an instance may still have to wait for a class that it claims.
   */
  private static final long PATIENCE_NS = 5_000_000_000L;

  /** HotSpot's own thresholds: for C1, and a fifth of C2's, from which it trusts a profile. */
  private final long warmCalls = Long.parseLong(VmConfig.setting("Tier3InvocationThreshold"));

  private final long hotCalls = Long.parseLong(VmConfig.setting("Tier4InvocationThreshold")) / 5;
  private final long hotSteps = Long.parseLong(VmConfig.setting("Tier4CompileThreshold")) / 5;

  private final Vm vm;
  private final long startNs = System.nanoTime();
  private final Map<Long, Long> initializedNs = new ConcurrentHashMap<>();
  private final Set<Long> listed = new HashSet<>();
  private final List<Watched> cold = new ArrayList<>();

  /** A method, and how much of its running was the service's doing. */
  static final class Watched {
    final VmMethod method;
    long warmNs = -1;
    long calls;
    long steps;
    private long lastCalls;
    private long lastSteps;

    Watched(VmMethod method) {
      this.method = method;
    }
  }

  Census(Vm vm) {
    this.vm = vm;
  }

  /**
   * Returns the methods that have become hot.
   *
   * @param compiling whether Graal has run since the last call. It calls the JDK's methods too, so
   *     their counts then say nothing about the service.
   */
  List<Watched> take(long nowNs, boolean compiling) {
    for (Class<?> type : vm.loadedClasses()) {
      if (!type.isArray() && !Origins.isOurs(type) && VmClass.isLinked(type)) {
        note(type, nowNs - startNs);
      }
    }
    List<Watched> hot = new ArrayList<>();
    cold.removeIf(watched -> update(watched, nowNs - startNs, compiling) && hot.add(watched));
    return hot;
  }

  private void note(Class<?> type, long ageNs) {
    Long key = VmClass.addressOf(type);
    if (VmClass.isInitialized(type)) {
      initializedNs.putIfAbsent(key, ageNs);
    }
    if (!listed.contains(key) && isWorthKeeping(type)) {
      listed.add(key);
      VmClass linked = vm.classOf(type);
      for (int i = 0; i < linked.methodCount(); i++) {
        if (linked.method(i).codeSize() > 0) {
          cold.add(new Watched(linked.method(i)));
        }
      }
    }
  }

  /** To watch a class is to keep it loaded, and a service may make and drop any number of them. */
  private boolean isWorthKeeping(Class<?> type) {
    if (type.isHidden() && !type.getName().contains(Origins.LAMBDA)) {
      return false;
    }
    return VmLoader.isQuiet(type.getClassLoader())
        || (vm.mostCallsIn(type) >= warmCalls / 2 && vm.loaderOf(type).isNameable());
  }

  private boolean update(Watched watched, long ageNs, boolean compiling) {
    VmMethod method = watched.method;
    long calls = method.calls();
    if (calls == 0) {
      return false;
    }
    long steps = calls + method.jumps();
    if (!compiling || method.holder().mirror().getClassLoader() != null) {
      watched.calls += Math.max(calls - watched.lastCalls, 0);
      watched.steps += Math.max(steps - watched.lastSteps, 0);
    }
    watched.lastCalls = calls;
    watched.lastSteps = steps;
    if (watched.warmNs < 0 && watched.calls >= warmCalls / 2) {
      watched.warmNs = ageNs;
    }
    return watched.warmNs >= 0 && (watched.calls >= hotCalls || watched.steps >= hotSteps);
  }

  /** The classes that an instance will have initialized soon after it starts to need a method. */
  Predicate<Class<?>> earlyFor(Watched watched) {
    long limitNs = watched.warmNs + Math.max(PATIENCE_NS, watched.warmNs / 4);
    return type ->
        type == watched.method.holder().mirror()
            || initializedNs.getOrDefault(VmClass.addressOf(type), Long.MAX_VALUE) <= limitNs;
  }
}
