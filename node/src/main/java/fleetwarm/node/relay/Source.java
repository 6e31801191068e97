package fleetwarm.node.relay;

import fleetwarm.client.Address;
import fleetwarm.node.http.PeerNetwork;
import fleetwarm.protocol.Limits;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** The connections to one node. Only its event loop may call it, unless a method says otherwise. */
final class Source {
  /** No instance waits longer. */
  private static final int TIMEOUT_S = 5;

  record Response(int status, byte[] body) {}

  final Address address;
  final Address name;

  private final EventLoop loop;
  private final Bootstrap bootstrap;
  private final Deque<Channel> idle = new ArrayDeque<>();
  private final Map<Channel, CompletableFuture<Response>> asked = new HashMap<>();
  private volatile InetSocketAddress target;
  private volatile boolean hasFailed;
  private boolean isClosed;
  private long receivedBytes;

  Source(Address address, EventLoop loop) {
    this(address, address, loop);
  }

  /** For one of the hosts of a name. */
  Source(Address address, Address name, EventLoop loop) {
    this.name = name;
    this.address = address;
    this.loop = loop;
    target = InetSocketAddress.createUnresolved(address.host(), address.port());
    bootstrap = new Bootstrap().group(loop).channel(NioSocketChannel.class).handler(new Pipeline());
  }

  /** It can hang, so another thread must call it. */
  void lookUp() {
    List<InetAddress> found = PeerNetwork.lookUp(address.host());
    if (!found.isEmpty()) {
      int place = target.isUnresolved() ? -1 : found.indexOf(target.getAddress());
      place = place < 0 || hasFailed ? (place + 1) % found.size() : place;
      target = new InetSocketAddress(found.get(place), address.port());
      hasFailed = false;
    }
  }

  /** Has the next lookup turn to another address of its name. */
  void failed() {
    hasFailed = true;
  }

  CompletableFuture<Response> get(String path) {
    if (target.isUnresolved()) {
      return CompletableFuture.failedFuture(new IOException("unknown host " + address.host()));
    }
    HttpRequest request = new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, path);
    request.headers().set(HttpHeaderNames.HOST, name.toString());
    CompletableFuture<Response> response = new CompletableFuture<>();
    ChannelFuture open =
        idle.isEmpty() ? bootstrap.connect(target) : idle.pop().newSucceededFuture();
    Channel socket = open.channel();
    asked.put(socket, response);
    Future<?> timeout = loop.schedule(() -> drop(socket), TIMEOUT_S, TimeUnit.SECONDS);
    var unused =
        open.addListener(
            connected -> {
              if (connected.isSuccess()) {
                var unusedWrite = socket.writeAndFlush(request, socket.voidPromise());
              } else {
                loop.execute(() -> drop(socket));
              }
            });
    return response.whenComplete((got, failure) -> timeout.cancel(false));
  }

  long receivedBytes() {
    return receivedBytes;
  }

  /** Fails all open requests. */
  void abort() {
    List.copyOf(asked.keySet()).forEach(this::drop);
  }

  /** Lets the open requests end, and keeps no connection. */
  void close() {
    isClosed = true;
    List.copyOf(idle).forEach(this::drop);
  }

  private void drop(Channel socket) {
    idle.remove(socket);
    CompletableFuture<Response> response = asked.remove(socket);
    if (socket.isRegistered()) {
      var unused = socket.close();
    }
    if (response != null) {
      response.completeExceptionally(new IOException(address + " has not answered"));
    }
  }

  private final class Pipeline extends ChannelInitializer<Channel> {
    @Override
    protected void initChannel(Channel socket) {
      socket
          .pipeline()
          .addLast(
              new Meter(),
              new HttpClientCodec(4_096, 8_192, Limits.FRAME_BYTES),
              new HttpObjectAggregator(Limits.FRAME_BYTES),
              new Reader());
    }
  }

  private final class Meter extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      receivedBytes += ((ByteBuf) bytes).readableBytes();
      context.fireChannelRead(bytes);
    }
  }

  private final class Reader extends SimpleChannelInboundHandler<FullHttpResponse> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse got) {
      CompletableFuture<Response> response =
          got.decoderResult().isSuccess() ? asked.remove(context.channel()) : null;
      if (response == null) {
        drop(context.channel());
        return;
      }
      if (HttpUtil.isKeepAlive(got) && !isClosed) {
        idle.push(context.channel());
      } else {
        drop(context.channel());
      }
      response.complete(new Response(got.status().code(), ByteBufUtil.getBytes(got.content())));
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      drop(context.channel());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      drop(context.channel());
    }
  }
}
