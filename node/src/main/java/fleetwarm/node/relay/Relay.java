package fleetwarm.node.relay;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.client.Address;
import fleetwarm.protocol.Relaying;
import fleetwarm.protocol.Sealer;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** One running relay. */
public final class Relay implements AutoCloseable {
  private static final int IDLE_SECONDS = 60;

  private final EventLoopGroup loops = loops("relay", 2);
  private final EventLoopGroup upstreamLoop = loops("upstream", 1);
  private final ExecutorService lookups =
      Executors.newCachedThreadPool(new DefaultThreadFactory("lookup", true));
  private final PrometheusRegistry registry = new PrometheusRegistry();
  private final Counter downloaded = counter("downloaded_bytes_total", "From the nodes.");
  private final Counter served = counter("served_bytes_total", "To instances.");
  private final Counter failures = counter("failures_total", "Segments that it could not get.");
  private final Pantry pantry;
  private final Upstream upstream;

  /** Returns once it listens. */
  public Relay(InetSocketAddress address, List<Address> nodes, long memoryBytes)
      throws IOException {
    pantry = new Pantry(memoryBytes);
    upstream = new Upstream(nodes, upstreamLoop.next(), lookups);
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loops)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(new Pipeline())
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      close();
      String why = address.isUnresolved() ? "unknown host" : bound.cause().getMessage();
      throw new IOException(
          "cannot listen on " + address.getHostString() + ":" + address.getPort() + ": " + why);
    }
    CompletableFuture<Void> probed = upstream.start();
    warmUp((InetSocketAddress) bound.channel().localAddress());
    probed.thenApply(done -> true).completeOnTimeout(false, 1, TimeUnit.SECONDS).join();
  }

  /** Loading its classes would take the first instance's whole patience. */
  private void warmUp(InetSocketAddress own) {
    String host = own.getAddress().isAnyLocalAddress() ? "localhost" : own.getHostString();
    EventLoop loop = loops.next();
    Source self = new Source(new Address(host, own.getPort()), loop);
    self.lookUp();
    String segment = Relaying.PATH + Relaying.hex(new byte[Sealer.NONCE_BYTES]);
    for (String path : List.of(Relaying.NODES_PATH, segment)) {
      CompletableFuture.completedFuture(path)
          .thenComposeAsync(self::get, loop)
          .handle((response, failure) -> failure)
          .join();
    }
  }

  CompletableFuture<String> advice() {
    return upstream.advice();
  }

  private static EventLoopGroup loops(String name, int count) {
    return new MultiThreadIoEventLoopGroup(
        count, new DefaultThreadFactory(name, true), NioIoHandler.newFactory());
  }

  private Counter counter(String name, String help) {
    return Counter.builder()
        .name("fleetwarm_relay_" + name)
        .help(help)
        .withoutExemplars()
        .register(registry);
  }

  /** Throws {@link MalformedException} if that is no nonce. */
  CompletableFuture<byte[]> segment(String hex, String node) {
    byte[] nonce = Relaying.nonce(hex);
    return pantry.get(
        Relaying.hex(nonce),
        () ->
            upstream
                .download(nonce, node)
                .whenComplete(
                    (frame, failure) -> {
                      if (failure == null) {
                        downloaded.inc(frame.length);
                      } else if (!node.isEmpty()) {
                        failures.inc();
                      }
                    }));
  }

  void forget(String hex) {
    pantry.forget(Relaying.hex(Relaying.nonce(hex)));
  }

  void countServed(int bytes) {
    served.inc(bytes);
  }

  String metrics() throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    PrometheusTextFormatWriter.create().write(out, registry.scrape());
    return out.toString(UTF_8);
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    upstreamLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    lookups.shutdown();
  }

  private final class Pipeline extends ChannelInitializer<Channel> {
    @Override
    protected void initChannel(Channel socket) {
      socket
          .pipeline()
          .addLast(
              new ReadTimeoutHandler(IDLE_SECONDS),
              new HttpServerCodec(),
              new HttpObjectAggregator(0),
              new Visit(Relay.this));
    }
  }
}
