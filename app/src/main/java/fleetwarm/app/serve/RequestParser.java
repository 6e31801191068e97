package fleetwarm.app.serve;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Reads one HTTP/1.x request from bytes as they arrive. It holds only bytes that have arrived. */
final class RequestParser {
  /** The limit on the request line and all headers and trailers together. */
  static final int MAX_HEAD_BYTES = 16 << 10;

  static final int MAX_BODY_BYTES = 1 << 20;

  private enum State {
    REQUEST_LINE,
    HEADER,
    BODY,
    CHUNK_SIZE,
    CHUNK_END,
    TRAILER,
    DONE
  }

  private State state = State.REQUEST_LINE;
  private String partialLine = "";
  private int headBytes;
  private String method = "";
  private String path = "";
  private boolean keepAlive;
  private boolean chunked;
  private boolean expectsContinue;
  private int contentLength = -1;

  /** Bytes still to come of the body, or of its current chunk. */
  private int outstanding;

  private final ByteArrayOutputStream body = new ByteArrayOutputStream();

  /** Consumes heap-backed {@code input} up to the request's end. Returns null if more must come. */
  @Nullable Request parse(ByteBuffer input) throws BadRequest {
    while (state != State.DONE && input.hasRemaining()) {
      if (state == State.BODY) {
        readBody(input);
      } else {
        readLine(input);
      }
    }
    return state == State.DONE ? new Request(method, path, body.toByteArray(), keepAlive) : null;
  }

  /** True, once, when the client is waiting to be told to send its body. */
  boolean takeExpectation() {
    boolean waiting = expectsContinue && state != State.HEADER;
    expectsContinue &= !waiting;
    return waiting;
  }

  int heldBytes() {
    return headBytes + partialLine.length() + body.size();
  }

  private void readBody(ByteBuffer input) {
    int length = Math.min(outstanding, input.remaining());
    body.write(input.array(), input.arrayOffset() + input.position(), length);
    input.position(input.position() + length);
    outstanding -= length;
    if (outstanding == 0) {
      state = chunked ? State.CHUNK_END : State.DONE;
    }
  }

  private void readLine(ByteBuffer input) throws BadRequest {
    byte[] bytes = input.array();
    int start = input.arrayOffset() + input.position();
    int limit = start + input.remaining();
    int end = start;
    while (end < limit && bytes[end] != '\n') {
      end++;
    }
    String line = partialLine.concat(new String(bytes, start, end - start, ISO_8859_1));
    if (headBytes + line.length() >= MAX_HEAD_BYTES) {
      throw new BadRequest("431 Request Header Fields Too Large", "headers may have 16 KiB");
    }
    input.position(Math.min(end + 1, limit) - input.arrayOffset());
    if (end == limit) {
      partialLine = line;
    } else {
      partialLine = "";
      accept(line.endsWith("\r") ? line.substring(0, line.length() - 1) : line);
    }
  }

  private void accept(String line) throws BadRequest {
    if (state != State.CHUNK_SIZE && state != State.CHUNK_END) {
      headBytes += line.length() + 2;
    }
    switch (state) {
      case REQUEST_LINE -> requestLine(line);
      case HEADER -> header(line);
      case CHUNK_SIZE -> chunkSize(line);
      case CHUNK_END -> chunkEnd(line);
      case TRAILER -> state = line.isEmpty() ? State.DONE : State.TRAILER;
      case BODY, DONE -> throw new IllegalStateException("no line is due in state " + state);
    }
  }

  private void requestLine(String line) throws BadRequest {
    if (line.isEmpty()) {
      return; // Some clients send a spare line end after a body.
    }
    int first = line.indexOf(' ');
    int second = line.indexOf(' ', first + 1);
    String version = line.substring(second + 1);
    keepAlive = version.equals("HTTP/1.1");
    if (first < 1 || second < 0 || !(keepAlive || version.equals("HTTP/1.0"))) {
      throw new BadRequest("expected a line such as: POST /handle HTTP/1.1");
    }
    int query = line.indexOf('?', first);
    method = line.substring(0, first);
    path = line.substring(first + 1, query < 0 ? second : query);
    state = State.HEADER;
  }

  private void header(String line) throws BadRequest {
    if (line.isEmpty()) {
      endOfHeaders();
      return;
    }
    int colon = line.indexOf(':');
    if (colon < 1 || line.charAt(0) <= ' ' || line.charAt(colon - 1) <= ' ') {
      throw new BadRequest("a header is not of the form NAME: VALUE");
    }
    switch (line.substring(0, colon).toLowerCase(Locale.ROOT)) {
      case "content-length" -> contentLength(value(line, colon));
      case "transfer-encoding" -> transferEncoding(value(line, colon));
      case "connection" -> connection(value(line, colon));
      case "expect" -> expectsContinue = value(line, colon).equals("100-continue");
      default -> {}
    }
  }

  private static String value(String line, int colon) {
    return line.substring(colon + 1).trim().toLowerCase(Locale.ROOT);
  }

  private void contentLength(String value) throws BadRequest {
    int length = size(value, 10);
    if (contentLength >= 0 && contentLength != length) {
      throw new BadRequest("there are two different values of Content-Length");
    }
    contentLength = length;
  }

  private void transferEncoding(String value) throws BadRequest {
    if (chunked || !value.equals("chunked")) {
      throw new BadRequest("501 Not Implemented", "the only Transfer-Encoding is chunked");
    }
    chunked = true;
  }

  private void connection(String value) {
    keepAlive = !value.contains("close") && (keepAlive || value.contains("keep-alive"));
  }

  private void endOfHeaders() throws BadRequest {
    if (chunked && contentLength >= 0) {
      throw new BadRequest("send Content-Length or Transfer-Encoding, not both");
    }
    outstanding = Math.max(contentLength, 0);
    state = chunked ? State.CHUNK_SIZE : outstanding > 0 ? State.BODY : State.DONE;
  }

  private void chunkSize(String line) throws BadRequest {
    int extension = line.indexOf(';');
    outstanding = size((extension < 0 ? line : line.substring(0, extension)).trim(), 16);
    state = outstanding > 0 ? State.BODY : State.TRAILER;
  }

  private void chunkEnd(String line) throws BadRequest {
    if (!line.isEmpty()) {
      throw new BadRequest("a chunk is longer than its size says");
    }
    state = State.CHUNK_SIZE;
  }

  /** Parses the size of more body to come. */
  private int size(String digits, int radix) throws BadRequest {
    if (digits.isEmpty()) {
      throw new BadRequest("a length is missing");
    }
    int size = 0;
    for (int i = 0; i < digits.length(); i++) {
      int digit = Character.digit(digits.charAt(i), radix);
      if (digit < 0) {
        throw new BadRequest("a length is not a number");
      }
      size = size * radix + digit;
      if (size > MAX_BODY_BYTES - body.size()) {
        throw new BadRequest("413 Content Too Large", "a request's body may have 1 MiB");
      }
    }
    return size;
  }
}
