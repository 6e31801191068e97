package fleetwarm.hotspot.wire;

import fleetwarm.hotspot.machine.Raw;
import java.util.BitSet;

/**
 * Closes sockets and pipes of a service that has ended, while its seeder works on. Each is closed
 * as the end of the process would close it, so one that another process shares stays open there.
 *
 * <p>Its descriptor gets a socket on which nothing ever comes. So the number is not used again, and
 * a native thread, which cannot be suspended, just waits on.
 */
final class Silencer {
  // System calls, and their constants.
  private static final int SIGACTION = 13;
  private static final int SOCKETPAIR = 53;
  private static final int FCNTL = 72;
  private static final int TGKILL = 234;
  private static final int DUP3 = 292;
  private static final int GET_FLAGS = 3;
  private static final int NEVER_BLOCKS = 0x800;
  private static final int CLOSE_ON_EXEC = 0x80000;
  private static final int AF_UNIX = 1;
  private static final int SO_LINGER = 13;
  private static final int SO_ACCEPTCONN = 30;

  /** The JVM catches SIGXFSZ only to ignore it. */
  private static final int IDLE_SIGNAL = 25;

  private static final int IGNORED = 1;
  private static final int BUFFER_BYTES = 128;

  private final long buffer = Raw.allocate(BUFFER_BYTES + Integer.BYTES);
  private final BitSet silenced = new BitSet();

  /** Made when first needed: for those that listen or not, and that block or not. */
  private final long[] silent = {-1, -1, -1, -1};

  boolean listens(int descriptor) {
    return option(descriptor, SO_ACCEPTCONN) != 0;
  }

  void silence(int descriptor) {
    boolean listens = listens(descriptor);
    long mode = Linux.call(FCNTL, descriptor, GET_FLAGS, 0) & NEVER_BLOCKS;
    int kind = (listens ? 2 : 0) + (mode != 0 ? 1 : 0);
    long type = SystemSocket.STREAM | mode | CLOSE_ON_EXEC;
    if (silent[kind] < 0 && listens) {
      silent[kind] = Linux.call(Linux.SOCKET, AF_UNIX, type, 0);
      Raw.UNSAFE.putShort(buffer, (short) AF_UNIX);
      Linux.call(Linux.BIND, silent[kind], buffer, Short.BYTES); // The kernel picks a name.
      Linux.call(Linux.LISTEN, silent[kind], 0, 0);
    } else if (silent[kind] < 0 && Linux.call(SOCKETPAIR, AF_UNIX, type, 0, buffer, 0) == 0) {
      silent[kind] = Raw.i4(buffer);
      Descriptor.markAsOurs(Raw.i4(buffer + Integer.BYTES));
    }
    Descriptor.markAsOurs(silent[kind]);
    // A close would wait for a caller to read, which the end of a process does not.
    if (option(descriptor, SO_LINGER) != 0 && Raw.i4(buffer + Integer.BYTES) > 0) {
      Raw.UNSAFE.putLong(buffer, 0);
      Linux.call(
          Linux.SETSOCKOPT, descriptor, SystemSocket.SOL_SOCKET, SO_LINGER, buffer, Long.BYTES);
    }
    Linux.call(DUP3, silent[kind], descriptor, CLOSE_ON_EXEC);
    silenced.set(descriptor);
  }

  /**
   * A thread that waits in a system call keeps the old file open, until a signal comes. No other
   * thread gets one, since that would end a library's sleep.
   */
  void wakeThreads() {
    if (!silenced.isEmpty()
        && Linux.call(SIGACTION, IDLE_SIGNAL, 0, buffer, Long.BYTES, 0) == 0
        && Raw.word(buffer) > IGNORED) {
      for (int thread : Proc.threads()) {
        if (mayHoldOne(Proc.callOf(thread))) {
          Linux.call(TGKILL, Linux.pid(), thread, IDLE_SIGNAL);
        }
      }
    }
  }

  private boolean mayHoldOne(String[] call) {
    return switch (call[0]) {
      case "" -> true; // Only root may read that of a JVM with file capabilities.
      case "7", "271" -> !call[2].equals("0x0"); // A poll of some descriptors.
      case "23", "270" -> !call[1].equals("0x0"); // A select.
      default -> call.length > 1 && call[1].length() < 10 && silenced.get(Integer.decode(call[1]));
    };
  }

  /** Its first int. A second one is left in the buffer. */
  int option(int descriptor, int name) {
    Raw.UNSAFE.putLong(buffer, 0);
    Raw.UNSAFE.putInt(buffer + BUFFER_BYTES, Long.BYTES);
    Linux.call(
        Linux.GETSOCKOPT, descriptor, SystemSocket.SOL_SOCKET, name, buffer, buffer + BUFFER_BYTES);
    return Raw.i4(buffer);
  }
}
