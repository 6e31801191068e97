package fleetwarm.node.relay;

import static io.netty.handler.codec.http.HttpResponseStatus.BAD_GATEWAY;
import static io.netty.handler.codec.http.HttpResponseStatus.BAD_REQUEST;
import static io.netty.handler.codec.http.HttpResponseStatus.NOT_FOUND;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import fleetwarm.codec.MalformedException;
import fleetwarm.protocol.Heartbeat;
import fleetwarm.protocol.Relaying;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Stream;

/** Answers the requests of one connection, one at a time. */
final class Visit extends SimpleChannelInboundHandler<FullHttpRequest> {
  private final Relay relay;
  private boolean isAnswering;

  Visit(Relay relay) {
    this.relay = relay;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request)
      throws IOException {
    if (isAnswering || request.decoderResult().isFailure()) {
      var unused = context.close(); // Answers could pile up without bound.
      return;
    }
    isAnswering = true;
    String uri = request.uri();
    try {
      if (uri.startsWith(Relaying.PATH) && request.headers().contains(Relaying.DAMAGED_HEADER)) {
        relay.forget(uri.substring(Relaying.PATH.length()));
        say(context, OK, "forgotten\n");
      } else if (uri.startsWith(Relaying.PATH)) {
        serve(context, request);
      } else if (uri.equals(Relaying.NODES_PATH)) {
        var unused =
            relay.advice().thenAcceptAsync(nodes -> say(context, OK, nodes), context.executor());
      } else if (uri.equals("/live") || uri.equals("/ready")) {
        say(context, OK, "live\n");
      } else if (uri.equals("/metrics")) {
        say(context, OK, relay.metrics());
      } else {
        say(context, NOT_FOUND, "this is a relay, for --relay; try GET /live or /metrics\n");
      }
    } catch (MalformedException e) {
      say(context, BAD_REQUEST, e.getMessage() + "\n");
    }
  }

  private void serve(ChannelHandlerContext context, FullHttpRequest request) {
    String node = request.headers().get(Relaying.NODE_HEADER, "");
    CompletableFuture<byte[]> frame =
        relay.segment(request.uri().substring(Relaying.PATH.length()), node);
    Stream.of(request.headers().get(Relaying.NEXT_HEADER, "").split(",", -1))
        .filter(next -> !next.isEmpty())
        .limit(Relaying.MOST_NEXT)
        .forEach(
            next -> {
              var unused = relay.segment(next, node);
            });
    // HTTP/1.0 has no interim responses.
    Runnable beat =
        request.protocolVersion().equals(HttpVersion.HTTP_1_0) ? () -> {} : () -> beat(context);
    Future<?> heartbeats =
        context
            .executor()
            .scheduleAtFixedRate(beat, Relaying.HEARTBEAT_MS, Relaying.HEARTBEAT_MS, MILLISECONDS);
    boolean hasWaited = !frame.isDone();
    var unused =
        frame.whenCompleteAsync(
            (bytes, failure) -> {
              heartbeats.cancel(false);
              if (hasWaited) {
                beat.run();
              }
              if (failure == null) {
                relay.countServed(bytes.length);
                answer(context, OK, "application/octet-stream", bytes);
              } else {
                say(context, BAD_GATEWAY, "no node gave that segment\n");
              }
            },
            context.executor());
  }

  /** Says that the time so far was the node's. It goes past the HTTP encoder. */
  private static void beat(ChannelHandlerContext context) {
    if (context.channel().isActive()) {
      var unused =
          context
              .pipeline()
              .firstContext()
              .writeAndFlush(Unpooled.copiedBuffer(Heartbeat.RESPONSE, UTF_8));
    }
  }

  private void say(ChannelHandlerContext context, HttpResponseStatus status, String text) {
    answer(context, status, "text/plain; version=0.0.4; charset=utf-8", text.getBytes(UTF_8));
  }

  private void answer(
      ChannelHandlerContext context, HttpResponseStatus status, String type, byte[] body) {
    HttpResponse response =
        new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(body));
    response.headers().set(HttpHeaderNames.CONTENT_TYPE, type);
    HttpUtil.setContentLength(response, body.length);
    var unused =
        context
            .writeAndFlush(response)
            .addListener(written -> isAnswering = false)
            .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
  }

  /** Its instance goes to the nodes. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    var unused = context.close();
  }
}
