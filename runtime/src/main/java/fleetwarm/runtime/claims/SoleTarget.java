package fleetwarm.runtime.claims;

import fleetwarm.claims.Verdict;
import fleetwarm.claims.Watch;
import fleetwarm.codec.ByteWriter;
import fleetwarm.runtime.model.GuestModule;
import fleetwarm.runtime.model.Modules;
import fleetwarm.runtime.model.Routine;
import org.jspecify.annotations.Nullable;

/**
 * A call on any instance of a module runs the routine that one class declares. Only classes whose
 * initialization has begun count, since no others have instances. With none at all the claim holds,
 * and the receiver can only be null.
 */
public final class SoleTarget extends ModuleClaim {
  static final int KIND = 2;

  private final String name;
  private final String descriptor;
  private final String declarer;

  public SoleTarget(String module, String name, String descriptor, String declarer) {
    super(module);
    this.name = name;
    this.descriptor = descriptor;
    this.declarer = declarer;
  }

  @Override
  public Verdict check(Modules world, Watch watch) {
    GuestModule context = world.peek(module);
    if (context == null) {
      watch.on(world.pluginsFact());
      return Verdict.NOT_YET;
    }
    watch.on(context.subtypesFact());
    return offender(context) == null ? Verdict.HOLDS : Verdict.BROKEN;
  }

  /** Returns a class on whose instances the call would do something else, or null. */
  public @Nullable GuestModule offender(GuestModule context) {
    Routine resolved = context.dispatch.resolve(name, descriptor);
    if (resolved == null) {
      return context;
    }
    GuestModule first = context.liveSubtype(0);
    if (first == null) {
      return null;
    }
    Routine target = first.dispatch.select(resolved);
    return target == null || !target.module.name.equals(declarer)
        ? first
        : context.dispatch.dissenter(resolved);
  }

  @Override
  protected void write(ByteWriter out) {
    out.u8(KIND).string(module).string(name).string(descriptor).string(declarer);
  }

  @Override
  public String describe() {
    return "every call of "
        + shown(module)
        + "."
        + name
        + descriptor
        + " runs the one in "
        + shown(declarer);
  }

  @Override
  public String observed(Modules world) {
    GuestModule context = world.peek(module);
    if (context == null) {
      return shown(module) + " is not loaded";
    }
    GuestModule offender = offender(context);
    return offender == null ? "no class does otherwise" : offender + " is in use and runs another";
  }
}
