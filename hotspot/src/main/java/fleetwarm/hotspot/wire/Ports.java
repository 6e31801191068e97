package fleetwarm.hotspot.wire;

import fleetwarm.hotspot.machine.Raw;
import java.io.File;
import java.util.BitSet;

/**
 * Frees the ports of a service that has ended, while its seeder works on. Each socket is closed as
 * the end of the process would close it, so one that another process shares stays open there.
 *
 * <p>Its descriptor gets a socket on which nothing ever comes. So the number is not used again, and
 * a native thread, which cannot be suspended, just waits on.
 */
public final class Ports {
  // System calls, and their constants.
  private static final int SIGACTION = 13;
  private static final int GETSOCKNAME = 51;
  private static final int GETPEERNAME = 52;
  private static final int SOCKETPAIR = 53;
  private static final int FCNTL = 72;
  private static final int TGKILL = 234;
  private static final int DUP3 = 292;
  private static final int GET_FLAGS = 3;
  private static final int NEVER_BLOCKS = 0x800;
  private static final int CLOSE_ON_EXEC = 0x80000;
  private static final int AF_UNIX = 1;
  private static final int AF_INET = 2;
  private static final int AF_INET6 = 10;
  private static final int SO_TYPE = 3;
  private static final int SO_LINGER = 13;
  private static final int SO_ACCEPTCONN = 30;

  /** The JVM catches SIGXFSZ only to ignore it. */
  private static final int IDLE_SIGNAL = 25;

  private static final int IGNORED = 1;
  private static final int BUFFER_BYTES = 128;

  private final long buffer = Raw.allocate(BUFFER_BYTES + Integer.BYTES);

  /** Made when first needed: for those that listen or not, and that block or not. */
  private final long[] silent = {-1, -1, -1, -1};

  private Ports() {}

  /** Call it once, when the service's threads stand still. */
  public static void release() {
    Ports ports = new Ports();
    if (ports.closeAll(numbersIn("/proc/self/fd"))) {
      ports.wakeThreads();
    }
  }

  /** Closes all that wait at a port, and the connections that have come in there. */
  private boolean closeAll(int[] descriptors) {
    BitSet served = new BitSet();
    for (int each : descriptors) {
      int port = portOf(each, GETSOCKNAME);
      boolean listens = port > 0 && option(each, SO_ACCEPTCONN) != 0;
      if (listens) {
        served.set(port);
      }
      // Our own datagrams, to name servers, go through connected sockets.
      if (listens
          || (port > 0
              && option(each, SO_TYPE) != SystemSocket.STREAM
              && portOf(each, GETPEERNAME) == 0)) {
        served.set(0);
        silence(each, listens);
      }
    }
    for (int each : descriptors) {
      int port = portOf(each, GETSOCKNAME);
      if (port > 0 && served.get(port)) {
        silence(each, /* listens= */ false);
      }
    }
    return !served.isEmpty();
  }

  private void silence(int descriptor, boolean listens) {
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
    }
    // A close would wait for a caller to read, which the end of a process does not.
    if (option(descriptor, SO_LINGER) != 0 && Raw.i4(buffer + Integer.BYTES) > 0) {
      Raw.UNSAFE.putLong(buffer, 0);
      Linux.call(
          Linux.SETSOCKOPT, descriptor, SystemSocket.SOL_SOCKET, SO_LINGER, buffer, Long.BYTES);
    }
    Linux.call(DUP3, silent[kind], descriptor, CLOSE_ON_EXEC);
  }

  /** A thread that waits in a system call keeps the old socket open, until a signal comes. */
  private void wakeThreads() {
    if (Linux.call(SIGACTION, IDLE_SIGNAL, 0, buffer, Long.BYTES, 0) == 0
        && Raw.word(buffer) > IGNORED) {
      for (int thread : numbersIn("/proc/self/task")) {
        Linux.call(TGKILL, Linux.pid(), thread, IDLE_SIGNAL);
      }
    }
  }

  /** Of one end of a socket, in the network's order of bytes. It is 0 if there is none. */
  private int portOf(int descriptor, int call) {
    Raw.UNSAFE.putInt(buffer + BUFFER_BYTES, BUFFER_BYTES);
    boolean isNamed = Linux.call(call, descriptor, buffer, buffer + BUFFER_BYTES) == 0;
    int family = isNamed ? Raw.u2(buffer) : 0;
    return family == AF_INET || family == AF_INET6 ? Raw.u2(buffer + Short.BYTES) : 0;
  }

  /** Its first int. A second one is left in the buffer. */
  private int option(int descriptor, int name) {
    Raw.UNSAFE.putLong(buffer, 0);
    Raw.UNSAFE.putInt(buffer + BUFFER_BYTES, Long.BYTES);
    Linux.call(
        Linux.GETSOCKOPT, descriptor, SystemSocket.SOL_SOCKET, name, buffer, buffer + BUFFER_BYTES);
    return Raw.i4(buffer);
  }

  static int[] numbersIn(String folder) {
    String[] names = new File(folder).list();
    int[] numbers = new int[names == null ? 0 : names.length];
    for (int i = 0; names != null && i < numbers.length; i++) {
      numbers[i] = Integer.parseInt(names[i]);
    }
    return numbers;
  }
}
