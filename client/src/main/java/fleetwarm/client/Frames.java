package fleetwarm.client;

import fleetwarm.codec.MalformedException;
import fleetwarm.protocol.Sealer;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.util.Arrays;

/**
 * The frames of one response, one at a time in one buffer. A read that runs out of time loses
 * nothing, and the next goes on from there. It belongs to one thread at a time.
 */
final class Frames {
  private final Connection connection;
  private byte[] buffer = new byte[Sealer.LENGTH_BYTES];

  /** The present frame's length, or until that has come, the length of that field. */
  private int length = Sealer.LENGTH_BYTES;

  private int filled;

  Frames(Connection connection) {
    this.connection = connection;
  }

  /** Returns whether the present frame is whole by the deadline. */
  boolean poll(long deadlineNs) throws IOException {
    return pollLength(deadlineNs) && fill(deadlineNs);
  }

  /** Returns whether its length is known by the deadline. */
  boolean pollLength(long deadlineNs) throws IOException {
    if (filled >= Sealer.LENGTH_BYTES) {
      return true;
    } else if (!fill(deadlineNs)) {
      return false;
    }
    length = Sealer.frameLength(buffer);
    if (length > buffer.length) {
      buffer = Arrays.copyOf(buffer, length);
    }
    return true;
  }

  /** Ends the present frame, which stays at the start of this buffer until the next poll. */
  byte[] take() {
    length = Sealer.LENGTH_BYTES;
    filled = 0;
    return buffer;
  }

  int length() {
    return length;
  }

  /** What is lacking of the present frame. */
  int frameLeft() {
    return length - filled;
  }

  /** What is lacking of the whole response. */
  long bodyLeft() {
    return connection.bodyLeft();
  }

  static SocketTimeoutException timeout() {
    return new SocketTimeoutException("no answer in time");
  }

  private boolean fill(long deadlineNs) throws IOException {
    if (frameLeft() > bodyLeft()) {
      throw new MalformedException("a frame runs past the end of the answer");
    }
    filled += connection.readSome(buffer, filled, length, deadlineNs);
    return frameLeft() == 0;
  }
}
