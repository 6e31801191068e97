package fleetwarm.hotspot.record;

import fleetwarm.hotspot.jdk.Description.Hook;
import fleetwarm.hotspot.machine.Detours;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Word;

/**
 * A request to C2 first loads the classes in the method's descriptor. An instance makes no such
 * request, so it would lack one that the service never uses, and all code that has seen that class
 * would wait for good. So a seeder loads none either. C2 copes, as it must when a load fails.
 */
public final class Descriptors {
  private Descriptors() {}

  /** From now on a request runs none of the service's code, so our threads may make any. */
  public static void loadNothing() {
    Procedure nothing = new Procedure();
    nothing.give(Word.ONE);
    new Detours().redirect(Hook.SIGNATURE_CLASSES, nothing.finish());
  }
}
