package fleetwarm.runtime.model;

/**
 * A place where the build's code takes one class for another, and a plugin decides whether it may.
 * {@link TypeFlow} cannot tell, since plugins come and go. So the decoder puts a constant before
 * that instruction, which resolves only if the class fits. Like any constant it is resolved when
 * the guest gets there, and optimized code that passes it claims the plugins behind it.
 */
final class Conversion {
  /** The instruction, as numbered before any constant is put in. */
  final int pc;

  private final Routine routine;
  private final String given;
  private final String wanted;

  Conversion(Routine routine, int pc, String given, String wanted) {
    this.routine = routine;
    this.pc = pc;
    this.given = given;
    this.wanted = wanted;
  }

  boolean isSameAs(Conversion other) {
    return pc == other.pc && given.equals(other.given) && wanted.equals(other.wanted);
  }

  /** Loads what the stock JVM's verifier would, and returns the module that decides. */
  GuestModule resolve() {
    Modules modules = routine.module.modules;
    // Such a class has no instances here, and nothing can be done with one.
    if (modules.isUnsupported(wanted) || modules.isUnsupported(given)) {
      return routine.module;
    }
    GuestModule target = modules.require(wanted);
    GuestModule source = target.isInterface() ? target : modules.require(given);
    if (!source.isSubtypeOf(target)) {
      throw refusal();
    }
    return source;
  }

  LinkException refusal() {
    String confusion = (given + " for " + wanted).replace('/', '.');
    return new LinkException("VerifyError", routine + " fails verification: it takes " + confusion);
  }
}
