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
  private static final int STATUS = Integer.BYTES;
  private static final long START_THREAD = Native.function("pthread_create");
  private static final long NAME_THREAD = Native.function("pthread_setname_np");
  private static final long COUNTDOWN = countdown();

  /** An int, and then the status. */
  private final long napsLeft = Raw.allocate(2 * Integer.BYTES);

  /** It does not count until it is first put off. Throws if the system gives no thread. */
  ExitDeadline(int status) {
    Raw.UNSAFE.putInt(napsLeft + STATUS, status);
    Raw.UNSAFE.putIntVolatile(null, napsLeft, NOT_BEGUN);
    long thread = Raw.allocate(Long.BYTES);
    if ((int) Native.call(START_THREAD, thread, 0, COUNTDOWN, napsLeft, 0, 0) != 0) {
      throw new IllegalStateException("there is no thread for the exit's deadline");
    }
    // It would have the name of the thread that exits, and pass for a library's.
    Native.call(NAME_THREAD, Raw.word(thread), Raw.allocate("fleetwarm-end"), 0);
  }

  /** To at least so long from now. */
  synchronized void putOff(int seconds) {
    Raw.UNSAFE.putIntVolatile(null, napsLeft, Math.max(Raw.i4(napsLeft), seconds * NAPS_A_SECOND));
  }

  private static long countdown() {
    Procedure p = new Procedure();
    Word napsLeft = p.argument(0);
    Label over = p.label();
    Label nap = p.here();
    p.call(Native.function("usleep"), Word.of(1_000_000 / NAPS_A_SECOND));
    Word left = p.load(napsLeft, 0, Integer.BYTES);
    p.jumpIfZero(left, over);
    p.jumpIf(p.withSign(left), Test.EQUAL, Word.of(NOT_BEGUN), nap);
    p.exchange(napsLeft, 0, left, p.add(left, -1));
    p.jump(nap);
    p.mark(over);
    p.give(p.call(Native.function("_exit"), p.load(napsLeft, STATUS, Integer.BYTES)));
    return p.finish();
  }
}
