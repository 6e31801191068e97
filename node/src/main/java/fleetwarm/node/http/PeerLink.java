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
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The connections to one peer: one for each exchange, and one that is kept for the next. It has no
 * timeouts; its caller gives up an exchange that hangs. Only its loop touches it.
 */
final class PeerLink {
  /** A frame to post, and what to do with the outcome. */
  interface Exchange {
    /** A peer that keeps refusing is tried with one key after another. */
    byte[] seal(int refusals);

    void onProgress();

    void onReply(byte[] frame);

    void onFailure();
  }

  /** A name may take a while to follow its member, and each try costs a new connection. */
  private static final long LOOKUP_INTERVAL_NS = 1_000_000_000;

  /** How long an address may be silent, if the name has another. */
  private static final int NEXT_ADDRESS_MS = 3_000;

  private final Address address;
  private final EventLoop loop;
  private final Executor lookups;
  private final Consumer<String> log;
  private final Consumer<Error> onError;
  private final List<Exchange> awaitingLookup = new ArrayList<>();
  private final Map<Channel, Exchange> exchanges = new HashMap<>();
  private @Nullable Channel kept;
  private boolean lookingUp;
  private boolean mayHaveMoved;
  private long lookedUpNs = System.nanoTime();
  private int refusals;
  private boolean complained;

  /** {@code lookups} resolves names, which blocks. {@code onError} stops the node. */
  PeerLink(
      Address address,
      EventLoop loop,
      Executor lookups,
      Consumer<String> log,
      Consumer<Error> onError) {
    this.address = address;
    this.loop = loop;
    this.lookups = lookups;
    this.log = log;
    this.onError = onError;
  }

  void post(Exchange exchange) {
    Channel channel = kept;
    kept = null;
    if (channel != null && mayHaveMoved) {
      var unused = channel.close();
    } else if (channel != null && channel.isActive()) {
      exchanges.put(channel, exchange);
      send(channel, exchange);
      return;
    }
    awaitingLookup.add(exchange);
    if (!lookingUp) {
      lookingUp = true;
      lookups.execute(
          () -> {
            List<InetAddress> resolved = lookUp();
            loop.execute(() -> onLookup(resolved));
          });
    }
  }

  private List<InetAddress> lookUp() {
    try {
      return List.of(InetAddress.getAllByName(address.host()));
    } catch (UnknownHostException unknown) {
      return List.of();
    }
  }

  /** Has the next exchange look the name up, and not use the kept connection. */
  void lookUpAgain() {
    mayHaveMoved |= System.nanoTime() - lookedUpNs >= LOOKUP_INTERVAL_NS;
  }

  void giveUp(Exchange exchange) {
    awaitingLookup.remove(exchange);
    for (Channel channel : List.copyOf(exchanges.keySet())) {
      if (exchanges.remove(channel, exchange)) {
        var unused = channel.close();
      }
    }
  }

  private void onLookup(List<InetAddress> resolved) {
    lookingUp = false;
    mayHaveMoved = false;
    lookedUpNs = System.nanoTime();
    awaitingLookup.forEach(
        resolved.isEmpty() ? Exchange::onFailure : exchange -> connect(resolved, exchange));
    awaitingLookup.clear();
  }

  /** Tries the addresses in their order, until one accepts. */
  private void connect(List<InetAddress> resolved, Exchange exchange) {
    List<InetAddress> others = resolved.subList(1, resolved.size());
    ChannelFuture attempt =
        new Bootstrap()
            .group(loop)
            .channel(NioSocketChannel.class)
            // A socket that is given the port of a dead peer on this host must not keep it from
            // listening there again.
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, others.isEmpty() ? 0 : NEXT_ADDRESS_MS)
            .handler(new Pipeline())
            .connect(new InetSocketAddress(resolved.get(0), address.port()));
    exchanges.put(attempt.channel(), exchange);
    var unused =
        attempt.addListener(
            done -> {
              if (done.isSuccess()) {
                send(attempt.channel(), exchange);
              } else if (others.isEmpty()) {
                fail(attempt.channel());
              } else if (exchanges.remove(attempt.channel(), exchange)) {
                connect(others, exchange);
              }
            });
  }

  private void send(Channel channel, Exchange exchange) {
    byte[] frame = exchange.seal(refusals);
    FullHttpRequest request =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1, HttpMethod.POST, PeerFrames.PATH, Unpooled.wrappedBuffer(frame));
    request.headers().set(HttpHeaderNames.HOST, address.toString());
    HttpUtil.setContentLength(request, frame.length);
    var unused =
        channel.writeAndFlush(request).addListener(write -> closeOn(write.cause(), channel));
  }

  /** A node without direct memory could pull nothing, and must not go on as if it were ready. */
  private void closeOn(@Nullable Throwable cause, Channel channel) {
    if (cause != null) {
      var unused = channel.close();
    }
    if (cause instanceof Error error) {
      onError.accept(error);
    }
  }

  private void onResponse(Channel channel, FullHttpResponse response) {
    Exchange answered = exchanges.get(channel);
    if (answered != null && response.status().equals(HttpResponseStatus.OK)) {
      exchanges.remove(channel);
      keep(channel);
      complained = false;
      answered.onReply(ByteBufUtil.getBytes(response.content()));
      return;
    }
    if (response.status().equals(HttpResponseStatus.UNAUTHORIZED)) {
      refusals++;
      complain(response.content().toString(UTF_8).replaceAll("[^ -~]", ""));
    }
    var unused = channel.close();
  }

  private void complain(String why) {
    if (!complained) {
      complained = true;
      log.accept(address + " refuses this node: " + why.substring(0, Math.min(why.length(), 200)));
    }
  }

  private void keep(Channel channel) {
    if (kept != null) {
      var unused = kept.close();
    }
    kept = channel;
  }

  private void fail(Channel channel) {
    Exchange failed = exchanges.remove(channel);
    if (failed != null) {
      failed.onFailure();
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

  private final class Replies extends SimpleChannelInboundHandler<FullHttpResponse> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
      onResponse(context.channel(), response);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      Exchange unfinished = exchanges.get(context.channel());
      if (unfinished != null) {
        unfinished.onProgress();
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      fail(context.channel());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      closeOn(cause, context.channel());
    }
  }
}
