package fleetwarm.runtime.model;

import static fleetwarm.runtime.model.LinkException.ILLEGAL_ACCESS;
import static fleetwarm.runtime.model.LinkException.INCOMPATIBLE;
import static org.objectweb.asm.Opcodes.*;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Whether a class may have the supertypes that it names, as they are now (JVMS 5.3.5). */
final class Derivation {
  private Derivation() {}

  /** Throws what loading the module throws, or else notes its final methods for its subclasses. */
  static void check(GuestModule module) {
    GuestModule superclass = module.superclass;
    if (superclass != null && !module.isLibrary()) {
      if (superclass.isInterface() || superclass.is(ACC_FINAL)) {
        throw superclass.isLibrary()
            ? LinkException.unsupported("a subclass of " + superclass)
            : refusal(
                INCOMPATIBLE,
                module,
                superclass,
                superclass.isInterface() ? "an interface" : "final");
      }
      checkAdmitted(module, superclass);
      for (GuestModule implemented : module.interfaces) {
        checkAdmitted(module, implemented);
      }
    }
    checkOverrides(module, superclass == null ? List.of() : superclass.finalRoutines);
  }

  /** The stock JVM asks this as it comes to each interface, before it loads the next supertype. */
  static GuestModule checkInterface(String implementor, GuestModule named) {
    if (!named.isInterface()) {
      throw new LinkException(
          INCOMPATIBLE,
          "the class "
              + implementor.replace('/', '.')
              + " implements "
              + named
              + ", which is a class");
    }
    return named;
  }

  private static void checkAdmitted(GuestModule module, GuestModule parent) {
    if (parent.isLibrary()) {
      return;
    }
    Set<String> permitted = parent.pool().classList("PermittedSubclasses");
    if (!permitted.isEmpty()
        && !(permitted.contains(module.name) && Access.allows(parent, module))) {
      throw refusal(INCOMPATIBLE, module, parent, "sealed");
    } else if (!Access.allows(module, parent)) {
      throw refusal(ILLEGAL_ACCESS, module, parent, "not public");
    }
  }

  private static void checkOverrides(GuestModule module, List<Routine> inherited) {
    for (int i = 0; i < inherited.size(); i++) {
      Routine upper = inherited.get(i);
      Routine lower =
          module.isLibrary() ? null : module.declaredRoutine(upper.name, upper.descriptor);
      if (lower != null
          && !lower.is(ACC_PRIVATE | ACC_STATIC)
          && (upper.is(ACC_PUBLIC | ACC_PROTECTED) || Access.samePackage(module, upper.module))) {
        throw new LinkException(
            INCOMPATIBLE, "the class " + module + " overrides the final method " + upper);
      }
    }
    List<Routine> finals = inherited;
    for (Routine routine : module.routines) {
      if (routine.is(ACC_FINAL) && !routine.is(ACC_PRIVATE | ACC_STATIC)) {
        finals = finals == inherited ? new ArrayList<>(inherited) : finals;
        finals.add(routine);
      }
    }
    module.finalRoutines = finals;
  }

  private static LinkException refusal(
      String error, GuestModule module, GuestModule parent, String reason) {
    return new LinkException(
        error, "the class " + module + " extends " + parent + ", which is " + reason);
  }
}
