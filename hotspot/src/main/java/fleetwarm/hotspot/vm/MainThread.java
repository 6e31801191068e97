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
  // In JNI's two tables of functions.
  private static final int GET_JAVA_VM = 219 * Long.BYTES;
  private static final int DETACH = 5 * Long.BYTES;
  private static final int TABLE_BYTES = 8 * Long.BYTES;

  private static final int HAS_ENDED = 0;
  private static final int THROWN = Long.BYTES;
  private static final long END = Raw.allocate(2 * Long.BYTES);

  private MainThread() {}

  /** Call it once, on that thread. */
  public static void watch() {
    long javaVm = Native.run(javaVm(), null, null, 0, 0);
    long table = Raw.allocate(TABLE_BYTES);
    Raw.UNSAFE.copyMemory(Raw.word(javaVm), table, TABLE_BYTES);
    Raw.UNSAFE.putLong(table + DETACH, notingBefore(Raw.word(table + DETACH)));
    Raw.UNSAFE.putLongVolatile(null, javaVm, table);
  }

  public static boolean hasEndedWithoutException() {
    return Raw.word(END + HAS_ENDED) != 0 && Raw.word(END + THROWN) == 0;
  }

  private static long javaVm() {
    Procedure p = new Procedure();
    Word found = p.buffer(Long.BYTES);
    p.call(p.load(p.load(p.argument(0), 0), GET_JAVA_VM), p.argument(0), found);
    p.give(p.load(found, 0));
    return p.finish();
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
