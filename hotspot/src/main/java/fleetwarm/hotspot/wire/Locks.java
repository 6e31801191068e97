package fleetwarm.hotspot.wire;

import fleetwarm.hotspot.machine.Raw;
import java.util.BitSet;

/**
 * Frees the file locks of a service that has ended, while its seeder works on. A lock says that
 * nobody else writes, and a suspended thread still finishes the native call that it is in. So each
 * thread must first have been seen asleep.
 *
 * <p>Make it when the service's threads stand still, and only if none is in a native library, where
 * it could wake again.
 */
public final class Locks {
  private static final int OPEN = 2;
  private static final int DUP3 = 292;
  private static final int READ_AND_WRITE = 2;
  private static final int CLOSE_ON_EXEC = 0x80000;

  // As /proc spells a thread's system call.
  private static final String FCNTL = "72";
  private static final String WAIT_FOR_LOCK = "0x7";

  private final BitSet locked = new BitSet();
  private final int[] threads = Proc.threads();

  /** So many of those have been seen asleep. */
  private int quiet;

  private boolean isDone;

  /**
   * Call it until it returns true. Each file is closed as the end of the process would close it.
   */
  public boolean releaseIfQuiet() {
    while (quiet < threads.length && isQuiet(threads[quiet])) {
      noteAwaitedLock(threads[quiet++]);
    }
    if (quiet == threads.length && !isDone) {
      // Only now, as a thread may have got its lock before it slept.
      for (int descriptor : Proc.descriptors()) {
        if (Proc.holdsALock(descriptor)) {
          locked.set(descriptor);
        }
      }
      long path = Raw.allocate("/dev/null");
      long nothing = Linux.call(OPEN, path, READ_AND_WRITE | CLOSE_ON_EXEC, 0);
      Raw.UNSAFE.freeMemory(path);
      for (int each = locked.nextSetBit(0); each >= 0; each = locked.nextSetBit(each + 1)) {
        Linux.call(DUP3, nothing, each, CLOSE_ON_EXEC);
      }
      isDone = true;
    }
    return isDone;
  }

  /** The kernel takes a lock back as it grants it, if its descriptor has been closed meanwhile. */
  private void noteAwaitedLock(int thread) {
    String[] call = Proc.callOf(thread);
    if (call[0].equals(FCNTL) && call[2].equals(WAIT_FOR_LOCK)) {
      locked.set(Integer.decode(call[1]));
    }
  }

  /** Ours and the compilers' may never rest. */
  private static boolean isQuiet(int thread) {
    String status = Proc.ofThread(thread, "stat");
    return status.isEmpty()
        || status.startsWith(") S", status.lastIndexOf(')'))
        || status.contains(" (fleetwarm-")
        || status.contains(" CompilerThre) ");
  }
}
