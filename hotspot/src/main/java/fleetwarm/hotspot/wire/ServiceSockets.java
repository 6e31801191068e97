package fleetwarm.hotspot.wire;

import static fleetwarm.hotspot.machine.Raw.UNSAFE;

import fleetwarm.hotspot.machine.Raw;

/**
 * Asks the kernel when the service's own TCP and UDP sockets last had data. Its counts of a
 * thread's reads miss {@code recv} and io_uring. It belongs to one thread.
 */
public final class ServiceSockets {
  private static final int IOCTL = 16;
  private static final int SO_ACCEPTCONN = 30;
  private static final int SO_PROTOCOL = 38;
  private static final int TCP = 6;
  private static final int UDP = 17;
  private static final int TCP_INFO = 11;
  private static final int SIOCGSTAMP = 0x8906;

  // In struct tcp_info.
  private static final int LAST_DATA_MS = 52;
  private static final int BYTES_RECEIVED = 128;
  private static final int INFO_BYTES = 136;

  /** Its column in the kernel's line of TCP counters. */
  private static final int PASSIVE_OPENS = 6;

  private final ProcFiles files = new ProcFiles();
  private final long answer = Raw.allocate(INFO_BYTES + Integer.BYTES);
  private long askedNs = System.nanoTime();
  private long datagramStamps;
  private long accepted;
  private long writes;

  /**
   * Whether any has had data since the last call. A connection may come and go between two calls,
   * and the kernel counts those only for TCP and a whole network namespace. So this process must
   * have written too, and done what the arguments tell of, which a timer that logs does not.
   *
   * @param passedInput whether one of the service's threads has read, or woken an event loop
   */
  public boolean hadInput(boolean passedInput, boolean startedThread) {
    long nowNs = System.nanoTime();
    long sinceMs = (nowNs - askedNs) / 1_000_000;
    askedNs = nowNs;
    boolean hasWritten = hasWritten();
    boolean mayHaveAccepted =
        namespaceHasAccepted() && hasWritten && (passedInput || startedThread);
    long stamps = 0;
    long descriptors = ProcFiles.number(files.text("status"), "FDSize:");
    for (int number = 0; number < descriptors; number++) {
      int protocol = ask(number, SystemSocket.SOL_SOCKET, SO_PROTOCOL) ? Raw.i4(answer) : 0;
      if (protocol == TCP
          && (hadData(number, sinceMs) || (mayHaveAccepted && isListener(number)))
          && !Descriptor.isOurs(number)) {
        return true;
      } else if (protocol == UDP
          && !Descriptor.isOurs(number)
          && Linux.call(IOCTL, number, SIOCGSTAMP, answer) == 0) {
        stamps += 1_000_000 * Raw.word(answer) + Raw.word(answer + Long.BYTES);
      }
    }
    boolean hadDatagram = stamps != datagramStamps;
    datagramStamps = stamps;
    return hadDatagram;
  }

  private boolean hasWritten() {
    long before = writes;
    writes = ProcFiles.number(files.text("io"), "syscw:");
    return writes != before;
  }

  private boolean namespaceHasAccepted() {
    long before = accepted;
    String counters = files.text("net/snmp");
    int at = counters.lastIndexOf("Tcp:");
    for (int column = 0; column < PASSIVE_OPENS && at >= 0; column++) {
      at = counters.indexOf(' ', at + 1);
    }
    accepted = at < 0 ? 0 : ProcFiles.number(counters.substring(at), " ");
    return accepted != before;
  }

  private boolean isListener(int number) {
    return ask(number, SystemSocket.SOL_SOCKET, SO_ACCEPTCONN) && Raw.i4(answer) != 0;
  }

  private boolean hadData(int number, long sinceMs) {
    return ask(number, TCP, TCP_INFO)
        && Raw.word(answer + BYTES_RECEIVED) > 0
        && Integer.toUnsignedLong(Raw.i4(answer + LAST_DATA_MS)) < sinceMs;
  }

  private boolean ask(int number, int level, int option) {
    long size = answer + INFO_BYTES;
    UNSAFE.putInt(size, INFO_BYTES);
    return Linux.call(Linux.GETSOCKOPT, number, level, option, answer, size) == 0;
  }
}
