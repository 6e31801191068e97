package fleetwarm.client;

import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.SocketTimeoutException;

/**
 * A socket's input with one deadline over many reads, so that a trickle cannot extend it. Bytes
 * that have arrived can be read even after it: a reader that was short of CPU is late by its own
 * fault, and asking again would only add load.
 */
final class DeadlineInput extends InputStream {
  private final Socket socket;
  private final InputStream in;
  private long deadlineNs;

  DeadlineInput(Socket socket) throws IOException {
    this.socket = socket;
    this.in = socket.getInputStream();
  }

  void setDeadline(long deadlineNs) {
    this.deadlineNs = deadlineNs;
  }

  @Override
  public int read(byte[] bytes, int offset, int length) throws IOException {
    int leftMs = Clock.msUntil(deadlineNs);
    if (leftMs == 0 && in.available() == 0) {
      throw new SocketTimeoutException("no answer in time");
    }
    socket.setSoTimeout(Math.max(leftMs, 1));
    return in.read(bytes, offset, length);
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0] & 0xFF;
  }
}
