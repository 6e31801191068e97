package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;

/**
 * Keeps a library's threads from calling a service that has ended. One that attaches while they are
 * barred waits until the JVM has halted. If the process lives on, a library's destructor may be
 * waiting for that thread, which is then refused. Not every library checks for that, so it is the
 * last resort.
 */
public final class Attachments {
  private static final int NAP_MICROS = 100_000;
  private static final int LAST_NAP_MICROS = 900_000;
  private static final Word JNI_ERROR = Word.of(-1);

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
    long nap = Native.function("usleep");
    Label again = p.here();
    p.call(nap, Word.of(NAP_MICROS));
    p.jumpIfZero(p.load(Word.of(Libjvm.symbol(Unexported.VM_EXIT_VM_EXITED)), 0, 1), again);
    p.call(nap, Word.of(LAST_NAP_MICROS));
    p.give(JNI_ERROR);
    p.mark(open);
    p.passTo(JavaVm.function(place));
    JavaVm.replace(place, p.finish());
  }
}
