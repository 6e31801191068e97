package fleetwarm.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import fleetwarm.codec.ByteWriter;
import fleetwarm.codec.MalformedException;
import fleetwarm.protocol.Heartbeat;
import fleetwarm.protocol.Limits;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.Sealer;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.SocketTimeoutException;

/**
 * The little of HTTP/1.1 that the cache needs: post a frame, read frames. The JDK's own clients
 * take a cold JVM 130 to 940 ms to load. It belongs to one thread at a time, but any may close it.
 */
final class Connection {
  static final int HTTP_OK = 200;
  static final int HTTP_UNAUTHORIZED = 401;

  /** So much of a frame shows that a response has started. */
  static final int PEEK_BYTES = 4_096;

  private static final int MAX_HEAD_BYTES = 8_192;
  private static final int BUFFER_BYTES = 1_024;

  /** An envelope's last bytes follow its answer at once. */
  private static final int ENVELOPE_END_MS = 100;

  private static final String STATUS_LINE = "HTTP/1.1 ";
  private static final String CONTENT_LENGTH = "content-length:";
  private static final String RETRY_AFTER = "retry-after:";
  private static final String ENVELOPE = "content-type: " + Heartbeat.ENVELOPE_TYPE;
  private static final String CHUNKED = "transfer-encoding: chunked";

  private final Socket socket;
  private final DeadlineInput timed;
  private final BufferedInputStream wire;

  /** The wire, or the body of the envelope that has come on it. */
  private BufferedInputStream in;

  private boolean isChunked;
  private int headLeft;
  private long bodyLeft;
  private boolean isNodeFull;
  private int delayMs;

  Connection(Socket socket) {
    this.socket = socket;
    timed = new DeadlineInput(socket);
    wire = new BufferedInputStream(timed, BUFFER_BYTES);
    in = wire;
  }

  /** Blocks only if the body outgrows the socket's buffer; closing the socket ends that. */
  void post(Address address, String query, boolean isUrgent, byte[] body) throws IOException {
    leaveEnvelope();
    String head =
        ("POST " + Request.PATH + query + " HTTP/1.1\r\nHost: " + address)
            + (isUrgent ? "\r\n" + Limits.URGENT : "")
            + ("\r\nAccept: */*, " + Heartbeat.ENVELOPE_TYPE)
            + ("\r\nContent-Length: " + body.length + "\r\n\r\n");
    byte[] message = new ByteWriter().raw(head.getBytes(ISO_8859_1)).raw(body).toByteArray();
    socket.write(message);
  }

  private void leaveEnvelope() throws IOException {
    if (!in.equals(wire)) {
      timed.setDeadline(Clock.after(ENVELOPE_END_MS));
      if (in.read() >= 0) {
        throw new IOException("the answer's envelope goes on after the answer");
      }
      in = wire;
    }
  }

  /** The last of the headers has no line break. */
  void get(Address address, String path, String headers) throws IOException {
    String head = "GET " + path + " HTTP/1.1\r\nHost: " + address + "\r\n" + headers + "\r\n\r\n";
    socket.write(head.getBytes(ISO_8859_1));
  }

  /**
   * Waits until the response's head and first frame are here, without consuming them. After a false
   * the connection is still good. Of a large frame the start is enough.
   */
  boolean awaitResponse(long deadlineNs) throws IOException {
    in.mark(MAX_HEAD_BYTES + Sealer.LENGTH_BYTES + PEEK_BYTES);
    try {
      if (readHead(deadlineNs) == HTTP_OK) {
        byte[] start = new byte[Sealer.LENGTH_BYTES];
        readBody(start, 0);
        readBody(new byte[Math.min(Sealer.frameLength(start), PEEK_BYTES)], start.length);
      }
      return true;
    } catch (SocketTimeoutException silence) {
      return false;
    } finally {
      in.reset();
    }
  }

  /** Consumes a heartbeat if that is what comes next. */
  boolean takeHeartbeat(long deadlineNs) throws IOException {
    in.mark(MAX_HEAD_BYTES);
    boolean isHeartbeat = readHead(deadlineNs) == Heartbeat.HTTP_STATUS;
    if (!isHeartbeat) {
      in.reset();
    } else if (isChunked) {
      in = new BufferedInputStream(new ChunkedInput(wire), BUFFER_BYTES);
    }
    return isHeartbeat;
  }

  /** Reads the response's head, and returns its status code. That of an envelope is a heartbeat. */
  long readHead(long deadlineNs) throws IOException {
    timed.setDeadline(deadlineNs);
    headLeft = MAX_HEAD_BYTES;
    bodyLeft = 0;
    isNodeFull = false;
    isChunked = false;
    delayMs = 0;
    boolean isEnvelope = false;
    String first = readLine();
    if (!first.startsWith(STATUS_LINE) || first.length() < STATUS_LINE.length() + 3) {
      throw new MalformedException("the answer is not HTTP/1.1");
    }
    for (String line = readLine(); !line.isEmpty(); line = readLine()) {
      isChunked |= startsWith(line, CHUNKED);
      isEnvelope |= startsWith(line, ENVELOPE);
      if (startsWith(line, CONTENT_LENGTH)) {
        bodyLeft = number(line.substring(CONTENT_LENGTH.length()));
      } else if (startsWith(line, Limits.FULL_HEADER)) {
        isNodeFull = true;
      } else if (startsWith(line, RETRY_AFTER)) {
        delayMs = delayMsIn(line.substring(RETRY_AFTER.length()).strip());
      }
    }
    return isEnvelope
        ? Heartbeat.HTTP_STATUS
        : number(first.substring(STATUS_LINE.length(), STATUS_LINE.length() + 3));
  }

  /** The header is not sealed, and may be a proxy's, so only one digit of seconds counts. */
  private static int delayMsIn(String value) {
    return value.length() == 1 ? 1_000 * Math.max(0, Character.digit(value.charAt(0), 10)) : 0;
  }

  private static boolean startsWith(String line, String start) {
    return line.regionMatches(true, 0, start, 0, start.length());
  }

  /** Reads the body into a range until that is full or the time is up. Returns how much came. */
  int readSome(byte[] bytes, int offset, int end, long deadlineNs) throws IOException {
    timed.setDeadline(deadlineNs);
    int filled = offset;
    try {
      while (filled < end) {
        int count = in.read(bytes, filled, end - filled);
        if (count < 0) {
          throw new EOFException("the connection ended in the middle of an answer");
        }
        filled += count;
        bodyLeft -= count;
      }
    } catch (SocketTimeoutException timeIsUp) {
      // The connection is still good.
    }
    return filled - offset;
  }

  /** Whether the last head said that the node has no room to keep this connection. */
  boolean isNodeFull() {
    return isNodeFull;
  }

  /** For how long the last head asked to be left alone. */
  int delayMs() {
    return delayMs;
  }

  long bodyLeft() {
    return bodyLeft;
  }

  Socket socket() {
    return socket;
  }

  private void readBody(byte[] bytes, int offset) throws IOException {
    int length = bytes.length - offset;
    if (length > bodyLeft) {
      throw new MalformedException("a frame runs past the end of the answer");
    }
    bodyLeft -= length;
    if (in.readNBytes(bytes, offset, length) < length) {
      throw new EOFException("the connection ended in the middle of an answer");
    }
  }

  private String readLine() throws IOException {
    StringBuilder line = new StringBuilder();
    for (int next = 0; next != '\n'; line.append((char) next)) {
      if (--headLeft < 0) {
        throw new MalformedException("the answer's head is longer than 8 KiB");
      }
      next = readByte();
    }
    return line.toString().strip();
  }

  private int readByte() throws IOException {
    int next = in.read();
    if (next < 0) {
      throw new EOFException("the node closed the connection");
    }
    return next;
  }

  private static long number(String text) {
    try {
      return Long.parseLong(text.strip());
    } catch (NumberFormatException e) {
      throw new MalformedException("the answer's head has text in place of a number");
    }
  }
}
