package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;

/**
 * Sees how the main thread ends. The {@code java} command detaches it with what {@code main} has
 * thrown, and takes its exit status from that.
 */
public final class MainThread {
  private static final int HAS_ENDED = 0;
  private static final int THROWN = Long.BYTES;
  private static final long END = Raw.allocate(2 * Long.BYTES);

  private MainThread() {}

  /** Call it once, on that thread. */
  public static void watch() {
    JavaVm.replace(JavaVm.DETACH, notingBefore(JavaVm.function(JavaVm.DETACH)));
  }

  public static boolean hasEndedWithoutException() {
    return Raw.word(END + HAS_ENDED) != 0 && Raw.word(END + THROWN) == 0;
  }

  private static long notingBefore(long detach) {
    Procedure p = new Procedure();
    Label done = p.label();
    long self = Native.function("pthread_self");
    long exception = VmThread.current() + VmTables.offset("ThreadShadow::_pending_exception");
    p.jumpIf(p.call(self), Test.UNEQUAL, Word.of(Native.call(self, 0, 0, 0)), done);
    p.jumpUnlessZero(p.load(Word.of(END), HAS_ENDED), done);
    p.store(Word.of(END), THROWN, p.load(Word.of(exception), 0));
    p.store(Word.of(END), HAS_ENDED, Word.ONE);
    p.mark(done);
    p.passTo(detach);
    return p.finish();
  }
}
