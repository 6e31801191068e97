package fleetwarm.hotspot.seeder;

import fleetwarm.hotspot.capture.Capturer;
import fleetwarm.hotspot.capture.Places;
import fleetwarm.hotspot.fingerprint.Coverage;
import fleetwarm.hotspot.machine.Symbols;
import fleetwarm.hotspot.record.LoadedClassFiles;
import fleetwarm.hotspot.secrets.ClassFiles;
import fleetwarm.hotspot.secrets.Publicity;
import fleetwarm.hotspot.vm.Jdk;
import fleetwarm.hotspot.vm.Loaders;
import fleetwarm.hotspot.vm.Marking;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmClass;
import java.io.File;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the reader remembers of classes. It is dropped after a redefinition, and when C2 is idle.
 */
final class Session implements ClassFiles {
  final Vm vm;
  final Capturer capturer;
  private final Seeder.Setup setup;
  private final Places places;
  private final Publicity publicity;

  Session(Seeder.Setup setup, Loaders loaders, Places places) {
    this.setup = setup;
    this.places = places;
    vm = new Vm(loaders);
    List<String> patterns = new ArrayList<>(setup.publicPatterns());
    patterns.addAll(Probe.publicClasses());
    publicity = new Publicity(this, patterns);
    capturer = new Capturer(vm, publicity, places);
  }

  private Session(Session before) {
    before.vm.release();
    setup = before.setup;
    places = before.places;
    publicity = before.publicity;
    vm = new Vm(before.vm.loaders);
    capturer = new Capturer(vm, publicity, places);
  }

  Session renewedIfStale() {
    if (!vm.isStale()) {
      return this;
    }
    if (Marking.isUnderWay()) {
      // The list of all classes would keep each of them loaded, so all verdicts are dropped.
      vm.release();
      return new Session(setup, vm.loaders, places);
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

  Session rested() {
    publicity.provenance().rest();
    Symbols.rest();
    return vm.isStale() ? renewedIfStale() : new Session(this);
  }

  @Override
  public byte[] bytesOf(Class<?> type) {
    return LoadedClassFiles.of(type);
  }

  @Override
  public @Nullable Class<?> resolve(Class<?> from, String internalName) {
    Class<?> type = vm.loaders.of(from).asked(internalName);
    if (type == null && internalName.startsWith("java/")) {
      type = vm.loaders.of(Object.class).asked(internalName);
    }
    return type != null && isReadable(type) ? type : null;
  }

  @Override
  public boolean isReadable(Class<?> type) {
    return Jdk.link(type);
  }

  @Override
  public boolean isArchived(Class<?> type) {
    return VmClass.isArchived(type) && !type.isHidden() && !VmClass.hasBeenRedefined(type);
  }

  @Override
  public List<File> agentJars() {
    return setup.build().toolJars();
  }

  @Override
  public Coverage coverage() {
    return setup.build().coverage();
  }
}
