package fleetwarm.hotspot.wire;

import static fleetwarm.hotspot.machine.Raw.UNSAFE;

import java.io.IOException;
import java.net.SocketTimeoutException;

/**
 * A socket's file descriptor, with native memory for the arguments of its calls. It never blocks
 * and is not inherited by child processes. One thread uses it, and any may close it.
 *
 * <p>The number stays taken until that thread has {@link #leave left}, or a call could reach a file
 * that the service has opened meanwhile.
 */
final class Descriptor {
  static final int READABLE = 1;
  static final int WRITABLE = 4;
  static final int FOREVER = -1;
  static final int BUFFER_BYTES = 64 << 10;

  /** {@code SOCK_NONBLOCK | SOCK_CLOEXEC}. */
  static final int FLAGS = 0x80800;

  private static final int FCNTL = 72;
  private static final int SET_SIGNAL = 10;
  private static final int GET_SIGNAL = 11;
  private static final int MARK = 25;
  private static final int SHUT_RD = 0;
  private static final int SHUT_RDWR = 2;
  private static final int POLL_FD_BYTES = 8;

  final int number;

  /** To be used only between {@link #enter} and {@link #leave}. */
  final long buffer;

  private boolean entered;
  private boolean closed;
  private volatile boolean awaitsRoom;

  private Descriptor(int number, long buffer) {
    this.number = number;
    this.buffer = buffer;
  }

  static Descriptor open(int family, int type) throws IOException {
    return of(Linux.check(Linux.call(Linux.SOCKET, family, type | FLAGS, 0)));
  }

  /** Takes over a descriptor that has the {@link #FLAGS}. */
  static Descriptor of(long number) {
    long buffer = 0;
    try {
      markAsOurs(number);
      buffer = UNSAFE.allocateMemory(BUFFER_BYTES + POLL_FD_BYTES);
      return new Descriptor((int) number, buffer);
    } catch (OutOfMemoryError e) {
      release(number, buffer);
      throw e;
    }
  }

  /** The mark is a signal for input, which the kernel keeps and never sends. */
  static void markAsOurs(long number) {
    Linux.call(FCNTL, number, SET_SIGNAL, MARK);
  }

  static boolean isOurs(int number) {
    return Linux.call(FCNTL, number, GET_SIGNAL, 0) == MARK;
  }

  synchronized void enter() throws IOException {
    checkOpen();
    entered = true;
  }

  synchronized void leave() {
    entered = false;
    if (closed) {
      release(number, buffer);
    }
  }

  synchronized void checkOpen() throws IOException {
    if (closed) {
      throw new IOException("the socket is closed");
    }
  }

  synchronized void close() {
    if (!closed && entered) {
      // Ends the wait, and if it can, leaves the peer to hear only of the reset.
      Linux.call(Linux.SHUTDOWN, number, awaitsRoom ? SHUT_RDWR : SHUT_RD, 0);
    } else if (!closed) {
      release(number, buffer);
    }
    closed = true;
  }

  private static void release(long number, long buffer) {
    Linux.call(Linux.CLOSE, number, 0, 0);
    UNSAFE.freeMemory(buffer);
  }

  /** Sets an option of one or two {@code int}s. */
  void setOption(int level, int option, int value, int bytes) throws IOException {
    UNSAFE.putLong(buffer, value);
    Linux.check(Linux.call(Linux.SETSOCKOPT, number, level, option, buffer, bytes));
  }

  /**
   * Waits until the socket is ready, or may be: a signal ends the wait too.
   *
   * @param timeoutMs counts from {@code sinceNs}, or is {@link #FOREVER}
   * @return whether it is ready, or has failed
   */
  boolean await(int event, long sinceNs, int timeoutMs) throws IOException {
    long waitedMs = (System.nanoTime() - sinceNs) / 1_000_000;
    awaitsRoom = event == WRITABLE;
    long pollFd = buffer + BUFFER_BYTES;
    UNSAFE.putLong(pollFd, (long) event << Integer.SIZE | number);
    checkOpen();
    int ready = Linux.poll(pollFd, timeoutMs == FOREVER ? -1 : Math.max(0, timeoutMs - waitedMs));
    awaitsRoom = false;
    checkOpen();
    if (ready == 0) {
      throw new SocketTimeoutException("no answer in time");
    }
    return ready > 0;
  }
}
