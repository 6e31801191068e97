package fleetwarm.lab.net;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import fleetwarm.client.Address;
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
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP/1.1 connection. It never repeats a request, and one thread at a time may pipeline them.
 */
public final class HttpCaller extends SimpleChannelInboundHandler<HttpObject> {
  /**
   * A whole response.
   *
   * @param body a character for each byte
   * @param keepsAlive whether the connection takes another request
   */
  public record Reply(int status, String body, boolean keepsAlive) {}

  private record Call(Consumer<ByteBuf> pieces, CompletableFuture<HttpResponse> done) {}

  private final Queue<Call> calls = new ConcurrentLinkedQueue<>();
  private volatile @Nullable Channel channel;
  private @Nullable HttpResponse head;

  public static CompletableFuture<HttpCaller> connect(String address) {
    return connect(Address.parseList(address).get(0));
  }

  public static CompletableFuture<HttpCaller> connect(Address address) {
    HttpCaller caller = new HttpCaller();
    return Caller.connect(address, new HttpClientCodec(4_096, 8_192, 1 << 20), caller)
        .thenApply(
            connected -> {
              caller.channel = connected;
              return caller;
            });
  }

  /** One request on a connection of its own. */
  public static CompletableFuture<Reply> askOnce(
      String address, String method, String path, String body) {
    return connect(address)
        .thenCompose(
            caller ->
                caller.ask(method, path, body).whenComplete((reply, failure) -> caller.close()));
  }

  /** The body is sent as JSON in UTF-8. */
  public CompletableFuture<Reply> ask(String method, String path, String body) {
    StringBuilder text = new StringBuilder();
    FullHttpRequest request = request(HttpMethod.valueOf(method), path, body.getBytes(UTF_8));
    request.headers().set(HttpHeaderNames.CONTENT_TYPE, "application/json");
    return send(request, piece -> text.append(piece.toString(ISO_8859_1)))
        .thenApply(
            got -> new Reply(got.status().code(), text.toString(), HttpUtil.isKeepAlive(got)));
  }

  /** Completes with the size of the response's body, which it does not keep. */
  public CompletableFuture<Long> download(String path) {
    return stream(request(HttpMethod.GET, path, new byte[0]), piece -> {});
  }

  /** Posts a sealed request to a node, and hands over the pieces of the response's body. */
  public CompletableFuture<Long> post(byte[] body, Consumer<ByteBuf> pieces) {
    return post("", body, pieces);
  }

  public CompletableFuture<Long> post(String query, byte[] body, Consumer<ByteBuf> pieces) {
    return stream(request(HttpMethod.POST, Request.PATH + query, body), pieces);
  }

  public CompletableFuture<Long> get(
      String path, Map<String, String> headers, Consumer<ByteBuf> pieces) {
    FullHttpRequest request = request(HttpMethod.GET, path, new byte[0]);
    headers.forEach(request.headers()::set);
    return stream(request, pieces);
  }

  public EventLoopGroup loop() {
    return requireNonNull(channel).eventLoop();
  }

  public void close() {
    var unused = requireNonNull(channel).close();
  }

  private CompletableFuture<Long> stream(FullHttpRequest request, Consumer<ByteBuf> pieces) {
    long[] bytes = {0};
    return send(
            request,
            piece -> {
              bytes[0] += piece.readableBytes();
              pieces.accept(piece);
            })
        .thenCompose(
            got ->
                got.status().equals(HttpResponseStatus.OK)
                    ? CompletableFuture.completedFuture(bytes[0])
                    : CompletableFuture.failedFuture(
                        new IOException("HTTP status " + got.status())));
  }

  private static FullHttpRequest request(HttpMethod method, String path, byte[] body) {
    FullHttpRequest request =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1, method, path, Unpooled.wrappedBuffer(body));
    request.headers().set(HttpHeaderNames.HOST, "localhost");
    HttpUtil.setContentLength(request, body.length);
    return request;
  }

  private CompletableFuture<HttpResponse> send(FullHttpRequest request, Consumer<ByteBuf> pieces) {
    Call call = new Call(pieces, new CompletableFuture<>());
    calls.add(call);
    var unused =
        requireNonNull(channel)
            .writeAndFlush(request)
            .addListener(
                written -> {
                  if (!written.isSuccess()) {
                    call.done.completeExceptionally(written.cause());
                  }
                });
    return call.done;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject piece) throws IOException {
    if (piece.decoderResult().isFailure()) {
      throw new IOException("a broken response", piece.decoderResult().cause());
    }
    if (piece instanceof HttpResponse next) {
      head = next;
    }
    HttpResponse current = requireNonNull(head);
    // A node's heartbeats are interim responses.
    if (piece instanceof HttpContent content
        && current.status().codeClass() != HttpStatusClass.INFORMATIONAL) {
      calls.element().pieces.accept(content.content());
      if (piece instanceof LastHttpContent) {
        calls.remove().done.complete(current);
      }
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    failAll(new IOException("the server closed the connection"));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    failAll(cause);
    var unused = context.close();
  }

  private void failAll(Throwable cause) {
    calls.forEach(call -> call.done.completeExceptionally(cause));
  }
}
