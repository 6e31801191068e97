package fleetwarm.runtime.claims;

import fleetwarm.claims.Verdict;
import fleetwarm.claims.Watch;
import fleetwarm.codec.ByteWriter;
import fleetwarm.runtime.model.Modules;

/** A module's initializer has run to its end, so using the module needs no barrier. */
public final class Initialized extends ModuleClaim {
  static final int KIND = 1;

  public Initialized(String module) {
    super(module);
  }

  @Override
  public Verdict check(Modules world, Watch watch) {
    return initialization(world, world.find(module), module, watch);
  }

  @Override
  protected void write(ByteWriter out) {
    out.u8(KIND).string(module);
  }

  @Override
  public String describe() {
    return shown(module) + " is initialized";
  }

  @Override
  public String observed(Modules world) {
    return observedInitialization(world);
  }
}
