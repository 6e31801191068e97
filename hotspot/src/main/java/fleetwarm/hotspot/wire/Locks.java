package fleetwarm.hotspot.wire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import fleetwarm.hotspot.machine.Raw;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.BitSet;

/**
 * Frees the file locks of a service that has ended, while its seeder works on. A lock says that
 * nobody else writes, and a suspended thread still finishes the native call that it is in. So each
 * thread must first have been seen asleep.
 *
 * <p>Make it when the service's threads stand still, and only if it has no native code of its own,
 * whose threads could wake again.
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
  private final int[] threads = Ports.numbersIn("/proc/self/task");

  /** So many of those have been seen asleep. */
  private int quiet;

  private boolean isDone;

  /** Call it again and again. Each file is closed as the end of the process would close it. */
  public void releaseIfQuiet() {
    while (quiet < threads.length && isQuiet(threads[quiet])) {
      noteAwaitedLock(threads[quiet++]);
    }
    if (quiet == threads.length && !isDone) {
      // Only now, as a thread may have got its lock before it slept.
      for (int descriptor : Ports.numbersIn("/proc/self/fd")) {
        if (textOf("/proc/self/fdinfo/" + descriptor).contains("\nlock:")) {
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
  }

  /** The kernel takes a lock back as it grants it, if its descriptor has been closed meanwhile. */
  private void noteAwaitedLock(int thread) {
    String[] call = textOf("/proc/self/task/" + thread + "/syscall").split(" ", -1);
    if (call[0].equals(FCNTL) && call[2].equals(WAIT_FOR_LOCK)) {
      locked.set(Integer.decode(call[1]));
    }
  }

  /** Ours and the compilers' may never rest. */
  private static boolean isQuiet(int thread) {
    String status = textOf("/proc/self/task/" + thread + "/stat");
    return status.isEmpty()
        || status.startsWith(") S", status.lastIndexOf(')'))
        || status.contains(" (fleetwarm-")
        || status.contains(" CompilerThre) ");
  }

  /** It is empty for what has gone. */
  private static String textOf(String path) {
    try (InputStream in = new FileInputStream(path)) {
      return new String(in.readAllBytes(), ISO_8859_1);
    } catch (IOException gone) {
      return "";
    }
  }
}
