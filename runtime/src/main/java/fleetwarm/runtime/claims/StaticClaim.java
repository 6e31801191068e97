package fleetwarm.runtime.claims;

import fleetwarm.claims.Verdict;
import fleetwarm.claims.Watch;
import fleetwarm.runtime.code.Arithmetic;
import fleetwarm.runtime.model.Field;
import fleetwarm.runtime.model.GuestModule;
import fleetwarm.runtime.model.Kinds;
import fleetwarm.runtime.model.Modules;

/**
 * A claim about the value that an initializer left in a static. It waits for that initializer, and
 * breaks when anything else writes a different value.
 */
public abstract class StaticClaim extends ModuleClaim {
  final StaticName subject;

  StaticClaim(StaticName subject) {
    super(subject.module());
    this.subject = subject;
  }

  /** Judges a static that is still a constant. */
  abstract Verdict checkValue(Modules world, Field field, Watch watch);

  @Override
  public final Verdict check(Modules world, Watch watch) {
    GuestModule found = world.find(module);
    if (found == null || !found.isInitialized()) {
      return initialization(world, found, module, watch);
    }
    Field field = subject.in(found);
    return field != null && staysConstant(field, watch)
        ? checkValue(world, field, watch)
        : Verdict.BROKEN;
  }

  static boolean staysConstant(Field field, Watch watch) {
    if (!field.isFinal()) {
      watch.on(field.fact());
    }
    return field.isConstant();
  }

  @Override
  public final String observed(Modules world) {
    GuestModule found = world.find(module);
    Field field = found == null ? null : subject.in(found);
    if (field == null || !field.module.isInitialized()) {
      return observedInitialization(world);
    }
    if (!field.isConstant()) {
      return subject + " has been written since";
    } else if (field.isFromOutside()) {
      return subject + " is private to this instance";
    }
    Object object = field.ref();
    String value =
        field.kind != Kinds.REFERENCE
            ? shownValue(field.descriptor.charAt(0), field.publicPrim())
            : object == null ? "null" : "an object of class " + world.typeOf(object);
    return subject + " is " + value;
  }

  static String shownValue(char type, long bits) {
    return switch (type) {
      case 'Z' -> Boolean.toString(bits != 0);
      case 'F' -> Float.toString(Arithmetic.asFloat(bits));
      case 'D' -> Double.toString(Arithmetic.asDouble(bits));
      default -> Long.toString(bits);
    };
  }

  static Verdict holdsIf(boolean condition) {
    return condition ? Verdict.HOLDS : Verdict.BROKEN;
  }
}
