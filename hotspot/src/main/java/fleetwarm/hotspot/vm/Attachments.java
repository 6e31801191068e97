package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;

/**
 * Keeps a library's threads from calling a service that has ended. One that attaches while they are
 * barred waits for good, as it does at a JVM that has halted.
 */
public final class Attachments {
  private final long areBarred = Raw.allocate(Long.BYTES);

  /** It bars none yet. Make only one. */
  public Attachments() {
    setBarred(false);
    guard(JavaVm.ATTACH);
    guard(JavaVm.ATTACH_AS_DAEMON);
  }

  /** It allocates nothing. */
  public void setBarred(boolean barred) {
    Raw.UNSAFE.putLongVolatile(null, areBarred, barred ? 1 : 0);
  }

  private void guard(int place) {
    Procedure p = new Procedure();
    Label open = p.label();
    p.jumpIfZero(p.load(Word.of(areBarred), 0), open);
    Label again = p.here();
    p.call(Native.function("pause"));
    p.jump(again);
    p.mark(open);
    p.passTo(JavaVm.function(place));
    JavaVm.replace(place, p.finish());
  }
}
