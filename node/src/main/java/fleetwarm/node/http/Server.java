package fleetwarm.node.http;

import fleetwarm.node.serve.Service;
import fleetwarm.node.serve.ServingContext;
import fleetwarm.protocol.Sender;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Accepts connections, until its event loops are shut down. */
public final class Server extends ChannelInitializer<SocketChannel> {
  private static final int MAX_REQUEST_LINE_BYTES = 4_096;
  private static final int MAX_HEADER_BYTES = 4_096;

  /** A herd connects at once; the kernel caps this at {@code net.core.somaxconn}. */
  private static final int BACKLOG = 8_192;

  private final Metrics metrics;
  private final BodyBudget budget;
  private final Admission admission;
  private final Routes routes;
  private final Consumer<Throwable> onBug;

  /** {@code onBug} gets what a handler throws, other than the errors of a socket. */
  public Server(
      Service service,
      ServingContext context,
      Supplier<Sender> sender,
      int maxConnections,
      Consumer<Throwable> onBug) {
    metrics = new Metrics(context.room().steps);
    admission = new Admission(maxConnections, metrics.connections, context.log());
    budget = new BodyBudget(context.clockMs());
    this.onBug = onBug;
    routes = new Routes(service, context, metrics, sender);
  }

  /** Close the result before the loops, or they complain of connections that come meanwhile. */
  public Channel listen(InetSocketAddress address, EventLoopGroup loops) throws IOException {
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loops)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_BACKLOG, BACKLOG)
            .option(ChannelOption.SO_REUSEADDR, true)
            .handler(admission)
            .childHandler(this)
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      String where = address.getHostString() + ":" + address.getPort();
      String why = address.isUnresolved() ? "unknown host" : bound.cause().getMessage();
      throw new IOException("cannot listen on " + where + ": " + why, bound.cause());
    }
    return bound.channel();
  }

  @Override
  protected void initChannel(SocketChannel socket) {
    admission.register(socket);
    HttpDecoderConfig limits =
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
            .setMaxHeaderSize(MAX_HEADER_BYTES)
            .setMaxChunkSize(1 << 16);
    Deadline deadline = new Deadline(socket);
    socket
        .pipeline()
        .addLast(
            deadline,
            new HttpServerCodec(limits),
            new Connection(socket, deadline, admission, budget, routes, onBug));
  }
}
