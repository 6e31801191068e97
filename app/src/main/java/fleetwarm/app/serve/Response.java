package fleetwarm.app.serve;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;

/**
 * An HTTP response.
 *
 * @param status the code and its phrase
 * @param headers whole lines, each with its CRLF
 */
record Response(String status, String headers, byte[] body) {
  static final String OK = "200 OK";
  static final String TEXT =
      "Content-Type: text/plain; charset=utf-8\r\nX-Content-Type-Options: nosniff\r\n";

  /** In place of an answer that the heap holds once, but not again as bytes. */
  static final Response TOO_LARGE =
      text("500 Internal Server Error", "! " + OutOfMemoryError.class.getName());

  /** For a request that the server, or the heap, has no room for. */
  static final Response NO_ROOM =
      text("503 Service Unavailable", "too many large requests are arriving at once: try again\n");

  static Response text(String status, String text) {
    try {
      return new Response(status, TEXT, text.getBytes(UTF_8));
    } catch (OutOfMemoryError e) {
      return TOO_LARGE;
    }
  }

  ByteBuffer encode(boolean keepAlive, boolean withBody) {
    String connection = keepAlive ? "Connection: keep-alive" : "Connection: close";
    String lines = headers + connection + "\r\nContent-Length: " + body.length;
    byte[] head = ("HTTP/1.1 " + status + "\r\n" + lines + "\r\n\r\n").getBytes(ISO_8859_1);
    int bodyLength = withBody ? body.length : 0;
    return ByteBuffer.allocate(head.length + bodyLength).put(head).put(body, 0, bodyLength).flip();
  }
}
