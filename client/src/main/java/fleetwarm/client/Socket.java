package fleetwarm.client;

import java.io.IOException;

/**
 * A TCP or UDP socket. It belongs to one thread at a time, but any may close it, which ends a call
 * that waits. A wait that times out throws {@link java.net.SocketTimeoutException}.
 */
public interface Socket {
  /**
   * Called once. The socket is of no more use if this fails.
   *
   * @param literal an IPv4 or IPv6 address as text, never a name
   */
  void connect(String literal, int port, int timeoutMs) throws IOException;

  /** Waits until there is room for all the bytes. Over UDP they are one packet. */
  void write(byte[] bytes) throws IOException;

  /** Returns how many bytes it read, or -1 at the end. The timeout is at least 1. */
  int read(byte[] bytes, int offset, int length, int timeoutMs) throws IOException;

  /** Whether bytes have arrived over TCP that were not read yet. */
  boolean hasInput() throws IOException;

  /**
   * Resets the connection, which makes the node drop what it was still going to send. The end of
   * the process does the same.
   */
  void close();
}
