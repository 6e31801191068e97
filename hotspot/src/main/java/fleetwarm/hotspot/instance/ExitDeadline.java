package fleetwarm.hotspot.instance;

import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;

/**
 * Ends the process with a given status, from a thread of which the JVM knows nothing. It counts its
 * own naps, so the time for which the whole process is paused does not count.
 */
final class ExitDeadline {
  private static final int NAPS_A_SECOND = 10;
  private static final int NOT_BEGUN = -1;

  private final long napsLeft = Raw.allocate(Long.BYTES);
  private final int status;

  /** It does not count until it is first put off. Throws if the system gives no thread. */
  ExitDeadline(int status) {
    Raw.UNSAFE.putIntVolatile(null, napsLeft, NOT_BEGUN);
    this.status = status;
    long thread = Raw.allocate(Long.BYTES);
    if ((int) Native.call(Native.function("pthread_create"), thread, 0, countdown()) != 0) {
      throw new IllegalStateException("there is no thread for the exit's deadline");
    }
  }

  /** To at least so long from now. */
  synchronized void putOff(int seconds) {
    Raw.UNSAFE.putIntVolatile(null, napsLeft, Math.max(Raw.i4(napsLeft), seconds * NAPS_A_SECOND));
  }

  private long countdown() {
    Procedure p = new Procedure();
    Label over = p.label();
    Label nap = p.here();
    p.call(Native.function("usleep"), Word.of(1_000_000 / NAPS_A_SECOND));
    Word left = p.load(Word.of(napsLeft), 0, Integer.BYTES);
    p.jumpIfZero(left, over);
    p.jumpIf(p.withSign(left), Test.EQUAL, Word.of(NOT_BEGUN), nap);
    p.exchange(Word.of(napsLeft), 0, left, p.add(left, -1));
    p.jump(nap);
    p.mark(over);
    p.give(p.call(Native.function("_exit"), Word.of(status)));
    return p.finish();
  }
}
