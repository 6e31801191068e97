package fleetwarm.hotspot.seeder;

import fleetwarm.hotspot.install.MethodState;
import fleetwarm.hotspot.install.OwnCode;
import fleetwarm.hotspot.record.Steering;
import fleetwarm.hotspot.vm.Exclusions;
import fleetwarm.hotspot.vm.LoadedClasses;
import fleetwarm.hotspot.vm.LongMap;
import fleetwarm.hotspot.vm.Unpublished;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmFlags;
import fleetwarm.hotspot.vm.VmLoader;
import fleetwarm.hotspot.vm.VmMethod;
import java.util.ArrayList;
import java.util.List;

/**
 * Asks C2 for the hot methods that a seeder would otherwise never hear of: those that it compiled
 * before the tap was open, and those that the service does not call again before its exit.
 */
final class Sweep {
  /** C1's code for a method that C2 could not improve. */
  private static final int TRIVIAL_LEVEL = 1;

  private final LongMap<Boolean> asked = new LongMap<>();

  /** Replaces all of C2's code whose number is at most this. */
  void replaceUpTo(int compileId, Replacements replacements, Vm vm) {
    for (VmMethod method : compiledOrCalled(vm, Long.MAX_VALUE)) {
      if (MethodState.of(method).isOptimized()) {
        replacements.add(method, compileId);
      }
    }
  }

  /** A proxy's methods cannot travel, so a caller that inlined one would be compiled in vain. */
  void keepProxiesApart(Vm vm) {
    for (Class<?> type : LoadedClasses.all()) {
      if (VmClass.isProxy(type) && VmClass.isLinked(type)) {
        VmClass proxy = vm.classOf(type);
        for (int i = 0; i < proxy.methodCount(); i++) {
          proxy.method(i).addFlags(VmMethod.DONT_INLINE);
        }
      }
    }
  }

  /** Asks once for each hot method without C2's code. Returns whether any is still to come. */
  boolean compileHot(Vm vm) {
    long hot = VmFlags.get("Tier4InvocationThreshold");
    boolean pending = false;
    for (VmMethod method : compiledOrCalled(vm, hot)) {
      MethodState state = MethodState.of(method);
      if (state.calls() < hot || state.isOptimized() || state.level() == TRIVIAL_LEVEL) {
        continue;
      }
      if (method.hasFlags(Unpublished.METHOD_QUEUED)) {
        pending = true;
      } else if (asked.get(method.address) == null) {
        asked.put(method.address, true);
        if (!Exclusions.has(method) && loadsNothing(method, vm)) {
          Steering.compile(method);
          pending = true;
        }
      }
    }
    return pending;
  }

  /**
   * Before C2 gets a method, its loader is asked for the classes in its descriptor. One of the
   * JDK's loaders may be, for a class that its parent has: none of the service's code runs then.
   */
  private static boolean loadsNothing(VmMethod method, Vm vm) {
    VmLoader loader = method.holder.loader();
    VmLoader boot = vm.loaders.of(Object.class);
    String descriptor = method.descriptor();
    for (int at = descriptor.indexOf('L'); at >= 0; ) {
      int end = descriptor.indexOf(';', at);
      String name = descriptor.substring(at + 1, end);
      if (loader.asked(name) == null && !(loader.isBuiltIn() && boot.asked(name) != null)) {
        return false;
      }
      at = descriptor.indexOf('L', end);
    }
    return true;
  }

  private List<VmMethod> compiledOrCalled(Vm vm, long calls) {
    List<VmMethod> methods = new ArrayList<>();
    for (Class<?> type : LoadedClasses.all()) {
      if (!type.isArray() && !type.isPrimitive() && VmClass.isLinked(type) && !OwnCode.has(type)) {
        VmClass linked = vm.classOf(type);
        for (int i = 0; i < linked.methodCount(); i++) {
          VmMethod method = linked.method(i);
          if (method.hasCode() || MethodState.callsOf(method) >= calls) {
            methods.add(method);
          }
        }
      }
    }
    return methods;
  }
}
