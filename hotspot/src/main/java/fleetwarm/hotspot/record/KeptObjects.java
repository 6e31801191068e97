package fleetwarm.hotspot.record;

import fleetwarm.hotspot.jdk.Description.Hook;
import fleetwarm.hotspot.machine.Detours;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Word;

/**
 * Keeps C2 from removing an object that is alive at any call, poll or trap. A frame that goes back
 * to the interpreter there would first have to make it. If the heap is full, the VM then drops the
 * frame with its handlers and its work half done.
 *
 * <p>{@code -XX:-EliminateAllocations} would not do: the VM would then skip that step for the code
 * that it has compiled before.
 */
final class KeptObjects {
  private KeptObjects() {}

  /**
   * Only during a {@link Pause}. C2 asks with a list that it fills with those places, or with none
   * if it would merge several objects into a removed one.
   */
  static void install() {
    Procedure p = new Procedure();
    Label no = p.label();
    Word places = p.argument(2);
    p.jumpIfZero(places, no);
    long usual = Detours.callee(Hook.REMOVABLE_OBJECT);
    p.jumpIfZero(p.low(p.call(usual, p.argument(0), p.argument(1), places), 1), no);
    p.jumpUnlessZero(p.load(places, 0, Integer.BYTES), no);
    p.give(Word.ONE);
    p.mark(no);
    p.give(Word.ZERO);
    new Detours().redirect(Hook.REMOVABLE_OBJECT, p.finish());
  }
}
