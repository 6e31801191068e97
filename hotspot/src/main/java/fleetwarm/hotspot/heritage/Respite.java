package fleetwarm.hotspot.heritage;

import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;

/** Tells a hook which methods need no code that profiles, as they have an inherited profile. */
public final class Respite {
  private final long isOn = Raw.allocate(Long.BYTES);

  void grant(boolean on) {
    Raw.UNSAFE.putLongVolatile(null, isOn, on ? 1 : 0);
  }

  /** Whether or not C2 is still held. */
  public static void jumpUnlessGrafted(Procedure p, Word method, Label target) {
    p.jumpIfZero(Marks.of(p, method, Marks.GRAFTED), target);
  }

  public void jumpIfGranted(Procedure p, Word method, Label target) {
    Label off = p.label();
    p.jumpIfZero(p.load(Word.of(isOn), 0), off);
    p.jumpUnlessZero(Marks.of(p, method, Marks.GRAFTED), target);
    p.mark(off);
  }
}
