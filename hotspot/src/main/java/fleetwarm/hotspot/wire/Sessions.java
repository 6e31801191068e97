package fleetwarm.hotspot.wire;

import fleetwarm.hotspot.machine.Raw;
import java.io.File;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Closes the sockets and pipes of a service that has ended, so that no peer takes it for alive, and
 * no waiting read takes a message that nobody will handle.
 */
public final class Sessions {
  // System calls, and their constants.
  private static final int STAT = 4;
  private static final int FSTAT = 5;
  private static final int FCNTL = 72;
  private static final int GET_EXEC_FLAG = 1;
  private static final int STAT_BYTES = 144;
  private static final int NUMBER = 8;
  private static final int MODE = 24;
  private static final int KIND = 0170000;
  private static final int SOCKET = 0140000;
  private static final int PIPE = 0010000;

  private final long stat = Raw.allocate(STAT_BYTES);

  private Sessions() {}

  /**
   * It spares the standard outputs, their copies, and the pipe that this path may name.
   *
   * @param only the descriptors to look at, or null for all
   */
  public static void release(@Nullable BitSet only, @Nullable File spared) {
    new Sessions().close(only, spared == null ? "" : spared.getPath());
  }

  private void close(@Nullable BitSet only, String path) {
    long[] spared = {streamOf(FSTAT, 1), streamOf(FSTAT, 2), streamOf(STAT, Raw.allocate(path))};
    Silencer silencer = new Silencer();
    for (int each : Proc.descriptors()) {
      long stream = only == null || only.get(each) ? streamOf(FSTAT, each) : 0;
      boolean isSpared = stream == 0 || isOurs(each, Raw.i4(stat + MODE) & KIND);
      for (long other : spared) {
        isSpared |= stream == other;
      }
      if (!isSpared) {
        silencer.silence(each);
      }
    }
    silencer.wakeThreads();
  }

  /** An exec would close our pipes and those of the VM's logs, but not the JDK's. */
  private static boolean isOurs(int descriptor, int kind) {
    return kind == PIPE
        ? Linux.call(FCNTL, descriptor, GET_EXEC_FLAG, 0) != 0
        : Descriptor.isOurs(descriptor);
  }

  /** The number of a socket's or a pipe's inode, or else 0. */
  private long streamOf(int call, long file) {
    int kind = Linux.call(call, file, stat, 0) == 0 ? Raw.i4(stat + MODE) & KIND : 0;
    return kind == SOCKET || kind == PIPE ? Raw.word(stat + NUMBER) : 0;
  }
}
