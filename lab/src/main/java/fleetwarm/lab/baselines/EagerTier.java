package fleetwarm.lab.baselines;

import fleetwarm.app.tiering.Tiering;
import fleetwarm.runtime.exec.Tier;
import fleetwarm.runtime.model.GuestModule;
import fleetwarm.runtime.model.LinkedCode;
import fleetwarm.runtime.model.Modules;
import fleetwarm.runtime.model.Routine;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Compiles from a canary's profiles. A hot routine is compiled at its first call after the modules
 * that it uses are initialized, so that their constants fold. The guest waits meanwhile: on one
 * core it could only take time from the compiler to interpret. The rest is left to tiering.
 */
final class EagerTier implements Tier {
  /** A hot routine whose modules are still not initialized after this many calls is compiled. */
  private static final int PATIENCE_CALLS = 64;

  /** The other routines warm up only after this many calls, as most are about to be inlined. */
  private static final int HELPER_CALLS = 512;

  /** Enough reports to make tiering find any routine hot. */
  private static final int REPORTS = 256;

  private final Tiering tiering;
  private final CompileWaiter compiles;
  private final Modules modules;

  /** The hot routines that have not been compiled yet, with the modules that they use. */
  private final Map<Routine, String[]> pending;

  private final Map<Routine, Integer> calls = new HashMap<>();

  EagerTier(Tiering tiering, CompileWaiter compiles, Profiles profiles, Modules modules) {
    this.tiering = tiering;
    this.compiles = compiles;
    this.modules = modules;
    this.pending = profiles.applyTo(modules);
  }

  @Override
  public void called(Routine routine) {
    String[] uses = pending.get(routine);
    int earlierCalls = calls.getOrDefault(routine, 0);
    calls.put(routine, earlierCalls + 1);
    if (uses == null && earlierCalls == 0 && routine.module.plugins().isEmpty()) {
      routine.callsUntilAttention = HELPER_CALLS;
    } else if (uses == null) {
      tiering.called(routine);
    } else if (earlierCalls >= PATIENCE_CALLS || areInitialized(uses)) {
      pending.remove(routine);
      compile(routine);
    }
  }

  private boolean areInitialized(String[] names) {
    for (String name : names) {
      GuestModule module = modules.find(name);
      if (module == null || !module.isInitialized()) {
        return false;
      }
    }
    return true;
  }

  private void compile(Routine routine) {
    long before = compiles.requested();
    for (int i = 0; i < REPORTS && compiles.requested() == before; i++) {
      tiering.called(routine);
    }
    compiles.drain();
    while (tiering.work()) {}
  }

  @Override
  public @Nullable LinkedCode looping(Routine routine, int pc) {
    return tiering.looping(routine, pc);
  }

  @Override
  public void exited(LinkedCode code) {
    tiering.exited(code);
  }
}
