package fleetwarm.lab.herd;

import static java.util.Objects.requireNonNull;

import fleetwarm.client.Address;
import fleetwarm.protocol.Heartbeat;
import fleetwarm.protocol.Request;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One HTTP/1.1 connection, with one request at a time. */
final class HttpCaller extends SimpleChannelInboundHandler<HttpObject> {
  private volatile @Nullable Channel channel;
  private volatile CompletableFuture<Long> done = new CompletableFuture<>();
  private volatile Consumer<ByteBuf> onContent = content -> {};
  private long bytes;
  private boolean isHeartbeat;

  static CompletableFuture<HttpCaller> connect(EventLoopGroup loops, Address address) {
    HttpCaller caller = new HttpCaller();
    return Caller.connect(loops, address, new HttpClientCodec(4_096, 8_192, 1 << 20), caller)
        .thenApply(
            connected -> {
              caller.channel = connected;
              return caller;
            });
  }

  /** Completes with the size of the response's body. */
  CompletableFuture<Long> get(String path) {
    return send(HttpMethod.GET, path, new byte[0], content -> {});
  }

  /** Posts a sealed request to a node, and hands over the pieces of the response's body. */
  CompletableFuture<Long> post(byte[] body, Consumer<ByteBuf> pieces) {
    return send(HttpMethod.POST, Request.PATH, body, pieces);
  }

  EventLoopGroup loop() {
    return requireNonNull(channel).eventLoop();
  }

  void close() {
    var unused = requireNonNull(channel).close();
  }

  private CompletableFuture<Long> send(
      HttpMethod method, String path, byte[] body, Consumer<ByteBuf> pieces) {
    CompletableFuture<Long> response = new CompletableFuture<>();
    done = response;
    onContent = pieces;
    FullHttpRequest request =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1, method, path, Unpooled.wrappedBuffer(body));
    request.headers().set(HttpHeaderNames.HOST, "localhost");
    HttpUtil.setContentLength(request, body.length);
    var unused =
        requireNonNull(channel)
            .writeAndFlush(request)
            .addListener(
                written -> {
                  if (!written.isSuccess()) {
                    response.completeExceptionally(written.cause());
                  }
                });
    return response;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject piece) throws IOException {
    if (piece instanceof HttpResponse head) {
      bytes = 0;
      isHeartbeat = head.status().code() == Heartbeat.HTTP_STATUS;
      if (!isHeartbeat && !head.status().equals(HttpResponseStatus.OK)) {
        throw new IOException("HTTP status " + head.status());
      }
    }
    if (piece instanceof HttpContent content) {
      bytes += content.content().readableBytes();
      onContent.accept(content.content());
    }
    if (piece instanceof LastHttpContent && piece.decoderResult().isSuccess() && !isHeartbeat) {
      done.complete(bytes);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    done.completeExceptionally(new IOException("the server closed the connection"));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    done.completeExceptionally(cause);
    close();
  }
}
