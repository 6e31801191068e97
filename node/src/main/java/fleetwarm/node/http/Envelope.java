package fleetwarm.node.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import fleetwarm.protocol.Heartbeat;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;

/**
 * Writes a {@link Heartbeat#ENVELOPE_TYPE response} whose body has a poll's heartbeats and answer.
 * For a caller of HTTP/1.0, which knows no chunks, it ends with the connection.
 */
final class Envelope {
  private static final ByteBuf PLAIN_HEARTBEAT = constant(Heartbeat.RESPONSE);
  private static final ByteBuf CHUNKED_HEARTBEAT =
      constant("%x\r\n%s\r\n".formatted(Heartbeat.RESPONSE.length(), Heartbeat.RESPONSE));

  private Envelope() {}

  static boolean isAcceptedBy(HttpRequest request) {
    return request.headers().containsValue(HttpHeaderNames.ACCEPT, Heartbeat.ENVELOPE_TYPE, true);
  }

  /** Whether the caller may be sent chunks and interim responses. */
  static boolean isHttp11(HttpRequest request) {
    return !request.protocolVersion().equals(HttpVersion.HTTP_1_0);
  }

  /** Its head, which counts as the first heartbeat. */
  static HttpResponse opening(HttpRequest request) {
    HttpResponse head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
    head.headers().set(HttpHeaderNames.CONTENT_TYPE, Heartbeat.ENVELOPE_TYPE);
    head.headers().set("x-accel-buffering", "no"); // Or nginx would hold the heartbeats back.
    HttpUtil.setTransferEncodingChunked(head, isHttp11(request));
    HttpUtil.setKeepAlive(head, isHttp11(request) && HttpUtil.isKeepAlive(request));
    return head;
  }

  /** The bytes on the wire, in an envelope or outside one. */
  static ByteBuf heartbeat(boolean isChunk) {
    return (isChunk ? CHUNKED_HEARTBEAT : PLAIN_HEARTBEAT).duplicate();
  }

  /** The answer's head as a piece of the envelope's body. */
  static ByteBuf enclose(HttpResponse head) {
    StringBuilder text = new StringBuilder(head.protocolVersion() + " " + head.status() + "\r\n");
    head.headers().forEach(each -> text.append(each.getKey() + ": " + each.getValue() + "\r\n"));
    return Unpooled.copiedBuffer(text.append("\r\n"), ISO_8859_1);
  }

  private static ByteBuf constant(String text) {
    return Unpooled.unreleasableBuffer(
        Unpooled.directBuffer().writeBytes(text.getBytes(ISO_8859_1)));
  }
}
