package fleetwarm.runtime.claims;

import fleetwarm.claims.Claim;
import fleetwarm.claims.Verdict;
import fleetwarm.claims.Watch;
import fleetwarm.runtime.model.GuestModule;
import fleetwarm.runtime.model.Modules;
import org.jspecify.annotations.Nullable;

/** A claim whose subject is a module or one of its members. */
public abstract class ModuleClaim extends Claim<Modules> {
  /** The module's internal name. */
  protected final String module;

  ModuleClaim(String module) {
    this.module = module;
  }

  /** Says how a module's initialization stands, and waits for its end if that is still to come. */
  static Verdict initialization(
      Modules world, @Nullable GuestModule found, String name, Watch watch) {
    if (found != null && found.isInitialized()) {
      return Verdict.HOLDS;
    }
    if (found != null && found.state() == GuestModule.State.FAILED) {
      return Verdict.BROKEN;
    }
    watch.on(world.initializationFact(name));
    return Verdict.NOT_YET;
  }

  final String observedInitialization(Modules world) {
    GuestModule found = world.find(module);
    return shown(module)
        + switch (found == null ? GuestModule.State.LOADED : found.state()) {
          case LOADED -> " has not been used yet";
          case INITIALIZING -> " is still being initialized";
          case INITIALIZED -> " is initialized";
          case FAILED -> " failed to initialize";
        };
  }

  static String shown(String internalName) {
    return internalName.replace('/', '.');
  }
}
