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
import io.netty.channel.ChannelInboundHandlerAdapter;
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
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One caller's connections to one peer. An exchange takes the connection that is kept. If there is
 * none, it goes to all addresses of the peer's name at once, and the first at which the peer
 * answers is kept. It has no timeouts; its caller gives up an exchange that hangs. Only its loop
 * touches it.
 */
final class PeerLink {
  /** A frame to post, and what to do with the outcome. */
  interface Exchange {
    /** A peer that keeps refusing is tried with one key after another. */
    byte[] seal(int refusals);

    void onProgress();

    /** Returns false, and the exchange goes on, if the reply is not the peer's. */
    boolean onReply(byte[] sent, byte[] reply);

    /** No address is left. */
    void onFailure();
  }

  /** Finds the addresses of a host, and hands them over on any thread. */
  interface Lookups {
    void find(String host, Consumer<List<InetAddress>> then);
  }

  /** A name may take a while to follow its member, and each try costs a new connection. */
  private static final long LOOKUP_INTERVAL_NS = 1_000_000_000;

  private static final byte[] UNSENT = new byte[0];

  /** An exchange on one connection. */
  private record Attempt(Exchange exchange, byte[] frame) {}

  private final Address address;
  private final EventLoop loop;
  private final Lookups lookups;
  private final Consumer<String> log;
  private final Consumer<Error> onError;
  private final Runnable onDial;
  private final List<Exchange> awaitingLookup = new ArrayList<>();
  private final Map<Channel, Attempt> attempts = new HashMap<>();

  /** By address, or a stranger at one would change the key that the peer at another accepts. */
  private final Map<InetAddress, Integer> refusals = new HashMap<>();

  private @Nullable Channel kept;
  private boolean lookingUp;
  private boolean mayHaveMoved;
  private long lookedUpNs = System.nanoTime();
  private boolean complained;

  /** {@code onError} stops the node. {@code onDial} is told of new connections. */
  PeerLink(
      Address address,
      EventLoop loop,
      Lookups lookups,
      Consumer<String> log,
      Consumer<Error> onError,
      Runnable onDial) {
    this.onDial = onDial;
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
      attempts.put(channel, new Attempt(exchange, UNSENT));
      send(channel);
      return;
    }
    awaitingLookup.add(exchange);
    if (!lookingUp) {
      lookingUp = true;
      lookups.find(address.host(), resolved -> loop.execute(() -> onLookup(resolved)));
    }
  }

  /** Has the next exchange look the name up, and not use the kept connection. */
  void lookUpAgain() {
    mayHaveMoved |= System.nanoTime() - lookedUpNs >= LOOKUP_INTERVAL_NS;
  }

  void giveUp(Exchange exchange) {
    awaitingLookup.remove(exchange);
    for (Channel channel : channelsOf(exchange)) {
      attempts.remove(channel);
      var unused = channel.close();
    }
  }

  private List<Channel> channelsOf(Exchange exchange) {
    return attempts.entrySet().stream()
        .filter(attempt -> attempt.getValue().exchange().equals(exchange))
        .map(Map.Entry::getKey)
        .toList();
  }

  private void onLookup(List<InetAddress> resolved) {
    lookingUp = false;
    mayHaveMoved = false;
    lookedUpNs = System.nanoTime();
    refusals.keySet().retainAll(resolved);
    onDial.run();
    awaitingLookup.forEach(
        resolved.isEmpty() ? Exchange::onFailure : exchange -> race(resolved, exchange));
    awaitingLookup.clear();
  }

  private void race(List<InetAddress> resolved, Exchange exchange) {
    Attempt attempt = new Attempt(exchange, UNSENT);
    List<ChannelFuture> connections = resolved.stream().map(this::connect).toList();
    // All are entered first, or one that fails at once would seem to be the last.
    connections.forEach(connection -> attempts.put(connection.channel(), attempt));
    for (ChannelFuture connection : connections) {
      var unused =
          connection.addListener(
              done -> {
                if (done.isSuccess()) {
                  send(connection.channel());
                } else {
                  fail(connection.channel());
                }
              });
    }
  }

  private ChannelFuture connect(InetAddress to) {
    return new Bootstrap()
        .group(loop)
        .channel(NioSocketChannel.class)
        // A socket that is given the port of a dead peer on this host must not keep it from
        // listening there again.
        .option(ChannelOption.SO_REUSEADDR, true)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, 0)
        .handler(new Pipeline())
        .connect(new InetSocketAddress(to, address.port()));
  }

  private void send(Channel channel) {
    Attempt attempt = attempts.get(channel);
    if (attempt == null) {
      return;
    }
    byte[] frame = attempt.exchange().seal(refusals.getOrDefault(hostOf(channel), 0));
    attempts.put(channel, new Attempt(attempt.exchange(), frame));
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
    Attempt attempt = attempts.get(channel);
    if (attempt != null
        && response.status().equals(HttpResponseStatus.OK)
        && attempt.exchange().onReply(attempt.frame(), ByteBufUtil.getBytes(response.content()))) {
      attempts.remove(channel);
      giveUp(attempt.exchange());
      drop();
      kept = channel;
      complained = false;
      return;
    }
    if (response.status().equals(HttpResponseStatus.UNAUTHORIZED)) {
      refusals.merge(hostOf(channel), 1, Integer::sum);
      complain(response.content().toString(UTF_8).replaceAll("[^ -~]", ""));
    }
    var unused = channel.close();
    fail(channel);
  }

  private static InetAddress hostOf(Channel connected) {
    return ((InetSocketAddress) connected.remoteAddress()).getAddress();
  }

  private void complain(String why) {
    if (!complained) {
      complained = true;
      log.accept(address + " refuses this node: " + why.substring(0, Math.min(why.length(), 200)));
    }
  }

  /** Closes the connection that is kept. */
  void drop() {
    if (kept != null) {
      var unused = kept.close();
      kept = null;
    }
  }

  private void fail(Channel channel) {
    Attempt failed = attempts.remove(channel);
    if (failed != null && channelsOf(failed.exchange()).isEmpty()) {
      failed.exchange().onFailure();
    }
  }

  private final class Pipeline extends ChannelInitializer<SocketChannel> {
    @Override
    protected void initChannel(SocketChannel socket) {
      socket
          .pipeline()
          .addLast(
              new HttpClientCodec(),
              new Progress(),
              new HttpObjectAggregator(Limits.FRAME_BYTES),
              new Replies());
    }
  }

  /** Tells of each part of a reply that may be the peer's. */
  private final class Progress extends ChannelInboundHandlerAdapter {
    private boolean isWelcome;

    @Override
    public void channelRead(ChannelHandlerContext context, Object part) {
      if (part instanceof HttpResponse head) {
        isWelcome = head.status().equals(HttpResponseStatus.OK);
      }
      context.fireChannelRead(part);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      Attempt unfinished = attempts.get(context.channel());
      if (unfinished != null && isWelcome) {
        unfinished.exchange().onProgress();
      }
      context.fireChannelReadComplete();
    }
  }

  private final class Replies extends SimpleChannelInboundHandler<FullHttpResponse> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
      onResponse(context.channel(), response);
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
