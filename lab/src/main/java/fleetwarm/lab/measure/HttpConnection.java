package fleetwarm.lab.measure;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.net.ConnectException;
import java.net.Socket;

/** A blocking HTTP client with one socket, which never repeats a request. */
final class HttpConnection implements Closeable {
  private static final int SILENCE_TIMEOUT_MS = 120_000;
  private static final int LARGEST_ANSWER_BYTES = 16 << 20;

  private final String address;
  private final EmbeddedChannel codec =
      new EmbeddedChannel(new HttpClientCodec(), new HttpObjectAggregator(LARGEST_ANSWER_BYTES));
  private final byte[] piece = new byte[16 * 1024];
  private Socket socket = new Socket();

  HttpConnection(String address) {
    this.address = address;
  }

  /** False if nothing listens yet. */
  boolean tryToOpen() throws IOException {
    try {
      open();
      return true;
    } catch (ConnectException e) {
      return false;
    }
  }

  /** Takes {@code METHOD PATH [JSON]}, and returns the status and the body as one whole line. */
  byte[] ask(String line) throws IOException {
    if (socket.isClosed()) {
      open();
    }
    send(line.split(" ", 3));
    FullHttpResponse response = receive();
    try {
      if (!HttpUtil.isKeepAlive(response)) {
        hangUp();
      }
      String body = response.content().toString(ISO_8859_1).replace("\n", "\\n");
      return (response.status().code() + " " + body + "\n").getBytes(ISO_8859_1);
    } finally {
      response.release();
    }
  }

  /** The next request opens another socket. */
  void hangUp() throws IOException {
    socket.close();
  }

  @Override
  public void close() throws IOException {
    hangUp();
  }

  private void open() throws IOException {
    String[] hostAndPort = address.split(":");
    socket = new Socket(hostAndPort[0], Integer.parseInt(hostAndPort[1]));
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(SILENCE_TIMEOUT_MS);
  }

  private void send(String[] parts) throws IOException {
    if (parts.length < 2) {
      throw new IOException("'" + parts[0] + "' is not METHOD PATH [JSON]");
    }
    ByteBuf body = Unpooled.copiedBuffer(parts.length > 2 ? parts[2] : "", UTF_8);
    var request =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1, HttpMethod.valueOf(parts[0]), parts[1], body);
    request
        .headers()
        .set(HttpHeaderNames.HOST, "localhost")
        .set(HttpHeaderNames.CONTENT_TYPE, "application/json")
        .set(HttpHeaderNames.CONTENT_LENGTH, body.readableBytes());
    codec.writeOutbound(request);
    var bytes = new ByteArrayOutputStream();
    for (ByteBuf part = codec.readOutbound(); part != null; part = codec.readOutbound()) {
      part.readBytes(bytes, part.readableBytes()).release();
    }
    bytes.writeTo(socket.getOutputStream());
  }

  private FullHttpResponse receive() throws IOException {
    while (codec.inboundMessages().isEmpty()) {
      int length = socket.getInputStream().read(piece);
      if (length < 0) {
        throw new EOFException("the server closed the connection");
      }
      codec.writeInbound(Unpooled.copiedBuffer(piece, 0, length));
    }
    return codec.readInbound();
  }
}
