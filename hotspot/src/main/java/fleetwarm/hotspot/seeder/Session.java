package fleetwarm.hotspot.seeder;

import fleetwarm.hotspot.capture.Capturer;
import fleetwarm.hotspot.capture.Cuts;
import fleetwarm.hotspot.capture.Places;
import fleetwarm.hotspot.machine.Symbols;
import fleetwarm.hotspot.secrets.Publicity;
import fleetwarm.hotspot.vm.Loaders;
import fleetwarm.hotspot.vm.Marking;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmMethod;
import java.util.ArrayList;
import java.util.List;

/**
 * What the reader remembers of classes. It is dropped after a redefinition, and when C2 is idle.
 */
final class Session {
  final Vm vm;
  final Capturer capturer;
  final Cuts cuts;
  private final Seeder.Setup setup;
  private final Places places;
  private final Publicity publicity;

  Session(Seeder.Setup setup, Loaders loaders, Places places, Cuts cuts) {
    this.cuts = cuts;
    this.setup = setup;
    this.places = places;
    vm = new Vm(loaders);
    List<String> patterns = new ArrayList<>(setup.publicPatterns());
    patterns.addAll(Probe.publicClasses());
    publicity = new Publicity(new LoadedFiles(setup, loaders), patterns);
    capturer = new Capturer(vm, publicity, places, cuts);
  }

  private Session(Session before) {
    before.vm.release();
    setup = before.setup;
    places = before.places;
    cuts = before.cuts;
    publicity = before.publicity;
    vm = new Vm(before.vm.loaders);
    capturer = new Capturer(vm, publicity, places, cuts);
  }

  Session renewedIfStale() {
    if (!vm.isStale()) {
      return this;
    }
    if (Marking.isUnderWay()) {
      // The list of all classes would keep each of them loaded, so all verdicts are dropped.
      vm.release();
      return new Session(setup, vm.loaders, places, cuts);
    }
    Session next = new Session(this);
    try {
      for (Class<?> type : next.vm.loadedClasses()) {
        if (VmClass.hasBeenRedefined(type)) {
          publicity.provenance().forget(type);
        }
      }
    } finally {
      next.vm.release();
    }
    return next;
  }

  /** A proxy's methods cannot travel, so a caller that inlined one would be compiled in vain. */
  void keepProxiesApart() {
    for (Class<?> type : vm.loadedClasses()) {
      if (VmClass.isProxy(type) && VmClass.isLinked(type)) {
        VmClass proxy = vm.classOf(type);
        for (int i = 0; i < proxy.methodCount(); i++) {
          proxy.method(i).addFlags(VmMethod.DONT_INLINE);
        }
      }
    }
  }

  Session rested() {
    publicity.provenance().rest();
    Symbols.rest();
    return vm.isStale() ? renewedIfStale() : new Session(this);
  }
}
