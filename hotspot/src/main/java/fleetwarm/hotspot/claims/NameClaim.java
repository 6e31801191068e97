package fleetwarm.hotspot.claims;

import fleetwarm.claims.Claim;
import fleetwarm.claims.Fact;
import fleetwarm.claims.Verdict;
import fleetwarm.claims.Watch;
import fleetwarm.codec.MalformedException;
import fleetwarm.hotspot.names.Name;
import fleetwarm.hotspot.names.World;
import fleetwarm.hotspot.vm.Redefined;

/** A claim about what a name stands for. It waits until there is such a thing. */
public abstract class NameClaim extends Claim<World> {
  /** Most claims that do not hold after so many checks wait for seconds, or for good. */
  private static final int EAGER_CHECKS = 6;

  final Name subject;
  private int checks;

  NameClaim(Name subject) {
    this.subject = subject;
  }

  public final Name subject() {
    return subject;
  }

  abstract Verdict judge(World world, Object found);

  /** Why the claim does not hold, given that its subject is there. */
  abstract String objection(World world, Object found);

  @Override
  public final Verdict check(World world, Watch watch) {
    world.forgetLacking();
    Verdict verdict = verdictIn(world);
    if (verdict != Verdict.NOT_YET) {
      return verdict;
    }
    Fact arrival = world.arrivalOfLacking();
    if (arrival != null) {
      watch.on(arrival);
      watch.on(world.awaited.sweep);
    } else {
      checks = Math.min(checks + 1, EAGER_CHECKS);
      watch.on(checks < EAGER_CHECKS ? world.progress : world.slowProgress);
    }
    return verdict;
  }

  private Verdict verdictIn(World world) {
    try {
      Object found = world.resolve(subject);
      return found == null ? Verdict.NOT_YET : judge(world, found);
    } catch (Redefined e) {
      return Verdict.NOT_YET; // The owner of the world notices, and starts again.
    } catch (MalformedException e) {
      return Verdict.BROKEN;
    }
  }

  @Override
  public final String observed(World world) {
    Object found = world.resolve(subject);
    if (found == null) {
      return subject + " is not there yet";
    }
    return judge(world, found) == Verdict.HOLDS
        ? "that has just come true"
        : objection(world, found);
  }

  static Verdict settled(boolean holds) {
    return holds ? Verdict.HOLDS : Verdict.BROKEN;
  }
}
