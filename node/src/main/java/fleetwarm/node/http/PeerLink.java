package fleetwarm.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.client.Address;
import fleetwarm.protocol.Limits;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.net.InetSocketAddress;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The connection to one peer, with one exchange on it at most. It has no timeout of its own for a
 * reply: the next exchange abandons one that hangs, with its connection. Only its loop touches it.
 */
final class PeerLink {
  private static final int CONNECT_TIMEOUT_MS = 500;

  /** A frame to post, and what to do with the outcome. */
  record Exchange(byte[] frame, Consumer<byte[]> onReply, Runnable onFailure) {}

  private final Address address;
  private final EventLoop loop;
  private final Executor lookups;
  private final Consumer<String> log;
  private final Consumer<Error> onError;
  private @Nullable Channel channel;
  private @Nullable Exchange exchange;
  private boolean connecting;
  private boolean complained;

  /** {@code lookups} resolves names, which blocks. {@code onError} stops the node. */
  PeerLink(
      Address address,
      EventLoop loop,
      Executor lookups,
      Consumer<String> log,
      Consumer<Error> onError) {
    this.onError = onError;
    this.address = address;
    this.loop = loop;
    this.lookups = lookups;
    this.log = log;
  }

  void post(Exchange next) {
    if (exchange != null) {
      disconnect();
    }
    exchange = next;
    if (channel != null) {
      send(channel, next);
    } else if (!connecting) {
      connecting = true;
      lookups.execute(
          () -> {
            InetSocketAddress resolved = new InetSocketAddress(address.host(), address.port());
            loop.execute(() -> connect(resolved));
          });
    }
  }

  private void connect(InetSocketAddress resolved) {
    if (resolved.isUnresolved()) {
      connecting = false;
      fail();
      return;
    }
    ChannelFuture attempt =
        new Bootstrap()
            .group(loop)
            .channel(NioSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
            // A socket that is given the port of a dead peer on this host must not keep it from
            // listening there again.
            .option(ChannelOption.SO_REUSEADDR, true)
            .handler(new Pipeline())
            .connect(resolved);
    var unused = attempt.addListener(done -> onConnect(attempt));
  }

  private void onConnect(ChannelFuture attempt) {
    connecting = false;
    if (!attempt.isSuccess()) {
      fail();
      return;
    }
    channel = attempt.channel();
    if (exchange != null) {
      send(channel, exchange);
    }
  }

  private void send(Channel open, Exchange sent) {
    FullHttpRequest request =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1,
            HttpMethod.POST,
            PeerFrames.PATH,
            Unpooled.wrappedBuffer(sent.frame()));
    request.headers().set(HttpHeaderNames.HOST, address.toString());
    HttpUtil.setContentLength(request, sent.frame().length);
    var unused = open.writeAndFlush(request).addListener(write -> closeOn(write.cause(), open));
  }

  /** A node without direct memory could pull nothing, and must not go on as if it were ready. */
  private void closeOn(@Nullable Throwable cause, Channel open) {
    if (cause != null) {
      var unused = open.close();
    }
    if (cause instanceof Error error) {
      onError.accept(error);
    }
  }

  private void onResponse(FullHttpResponse response) {
    Exchange answered = exchange;
    if (answered != null && response.status().equals(HttpResponseStatus.OK)) {
      exchange = null;
      complained = false;
      answered.onReply().accept(ByteBufUtil.getBytes(response.content()));
      return;
    }
    if (response.status().equals(HttpResponseStatus.UNAUTHORIZED) && !complained) {
      complained = true;
      String why = response.content().toString(UTF_8).replaceAll("[^ -~]", "");
      log.accept(address + " refuses this node: " + why.substring(0, Math.min(why.length(), 200)));
    }
    fail();
  }

  private void fail() {
    disconnect();
    Exchange failed = exchange;
    exchange = null;
    if (failed != null) {
      failed.onFailure().run();
    }
  }

  private void disconnect() {
    Channel old = channel;
    channel = null;
    if (old != null) {
      var unused = old.close();
    }
  }

  private final class Pipeline extends ChannelInitializer<SocketChannel> {
    @Override
    protected void initChannel(SocketChannel socket) {
      socket
          .pipeline()
          .addLast(
              new HttpClientCodec(), new HttpObjectAggregator(Limits.FRAME_BYTES), new Replies());
    }
  }

  /** Ignores a connection that the link has given up. */
  private final class Replies extends SimpleChannelInboundHandler<FullHttpResponse> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
      if (context.channel().equals(channel)) {
        onResponse(response);
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      if (context.channel().equals(channel)) {
        fail();
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      closeOn(cause, context.channel());
    }
  }
}
