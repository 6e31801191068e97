package fleetwarm.runtime.exec;

import fleetwarm.runtime.model.Frame;
import fleetwarm.runtime.model.GuestModule;
import fleetwarm.runtime.model.LinkException;
import fleetwarm.runtime.model.Routine;
import fleetwarm.runtime.model.Sizes;

/** Module initialization for one thread, as in JLS 12.4.2. */
final class Initializer {
  private final Machine machine;

  Initializer(Machine machine) {
    this.machine = machine;
  }

  /** Runs the initializers that are due in a frame at {@code depth}. */
  void initialize(GuestModule module, int depth) {
    if (module.state() == GuestModule.State.FAILED) {
      throw machine.throwables.make(
          machine.modules.require("java/lang/NoClassDefFoundError"),
          "Could not initialize class " + module,
          machine.throwables.make("ExceptionInInitializerError", null).throwable);
    }
    if (module.state() != GuestModule.State.LOADED) {
      return;
    }
    if (module.needsVerification()) {
      try {
        machine.modules.verify(module);
      } catch (LinkException e) {
        throw machine.throwables.make(e);
      }
    }
    if (!module.isLibrary()) {
      machine.countBuild(Sizes.ofModule(module));
    }
    int outer = machine.modules.provenance.beginInitialization();
    machine.modules.beginInitialization(module);
    try {
      if (!module.isInterface() && module.superclass != null) {
        initialize(module.superclass, depth);
        initializeInterfaces(module, depth);
      }
      runInitializer(module, depth);
    } catch (Thrown thrown) {
      machine.modules.endInitialization(module, false);
      throw thrown;
    } finally {
      machine.modules.provenance.endInitialization(outer);
    }
    machine.modules.endInitialization(module, true);
  }

  private void initializeInterfaces(GuestModule module, int depth) {
    for (GuestModule implemented : module.interfaces) {
      initializeInterfaces(implemented, depth);
      if (implemented.declaresDefaultMethod()) {
        initialize(implemented, depth);
      }
    }
  }

  private void runInitializer(GuestModule module, int depth) {
    Routine routine = module.initializer();
    if (routine == null) {
      return;
    }
    Frame frame = machine.frameAt(depth);
    try {
      machine.interpreter.enter(routine, frame);
    } catch (Thrown thrown) {
      if (thrown.throwable.module.extendsNamed("java/lang/Error")) {
        throw thrown;
      }
      GuestModule wrapper = machine.modules.require("java/lang/ExceptionInInitializerError");
      throw machine.throwables.make(wrapper, null, thrown.throwable);
    } finally {
      frame.end(0);
    }
  }
}
