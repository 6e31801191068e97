package fleetwarm.client;

import java.io.IOException;
import java.io.InputStream;
import java.net.SocketTimeoutException;

/**
 * A socket's input with one deadline over many reads, so that a trickle cannot extend it. Bytes
 * that have arrived can be read even after it: a reader that was short of CPU is late by its own
 * fault, and asking again would only add load.
 */
final class DeadlineInput extends InputStream {
  /** A late reader's full buffer has held the sender up, which gets this long to go on. */
  private static final int REFILL_MS = 100;

  private static final int MAX_REFILLS = 3;

  private final Socket socket;
  private long deadlineNs;
  private boolean cameLate;
  private int refills;

  DeadlineInput(Socket socket) {
    this.socket = socket;
  }

  void setDeadline(long deadlineNs) {
    this.deadlineNs = deadlineNs;
    cameLate = false;
    refills = 0;
  }

  @Override
  public int read(byte[] bytes, int offset, int length) throws IOException {
    int leftMs = Clock.msUntil(deadlineNs);
    if (leftMs == 0 && socket.hasInput()) {
      cameLate = true;
    } else if (leftMs == 0 && cameLate && refills++ < MAX_REFILLS) {
      leftMs = REFILL_MS;
    } else if (leftMs == 0) {
      throw new SocketTimeoutException("no answer in time");
    }
    return socket.read(bytes, offset, length, Math.max(leftMs, 1));
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0] & 0xFF;
  }
}
