package fleetwarm.node.http;

import fleetwarm.node.serve.Service;
import fleetwarm.node.serve.ServingContext;
import fleetwarm.protocol.Sender;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Gives each connection that comes through the {@link Door} its handlers. */
public final class Server {
  private static final int MAX_REQUEST_LINE_BYTES = 4_096;
  private static final int MAX_HEADER_BYTES = 4_096;

  private final Metrics metrics;
  private final BodyBudget budget;
  private final Admission admission;
  private final Urgency urgency;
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
    urgency = new Urgency(context.sealer(), service::buildsBeingRevoked);
    this.onBug = onBug;
    routes = new Routes(service, context, metrics, sender);
  }

  /** Peers are served on {@code peerLoop}, so that no crowd of clients delays them. */
  public Door listen(InetSocketAddress address, EventLoopGroup clientLoops, EventLoop peerLoop)
      throws IOException {
    return new Door(address, admission, clientLoops, peerLoop, urgency, this::prepare, onBug);
  }

  private void prepare(SocketChannel socket, Admission.Place place, byte[] first) {
    HttpDecoderConfig limits =
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
            .setMaxHeaderSize(MAX_HEADER_BYTES)
            .setMaxChunkSize(1 << 16);
    Deadline deadline = new Deadline(socket);
    socket
        .pipeline()
        .addLast(
            new FirstBytes(first),
            deadline,
            new HttpServerCodec(limits),
            new Connection(socket, deadline, admission, place, budget, routes, onBug));
  }

  /** Puts what the door has read in front of the connection's input. */
  private static final class FirstBytes extends ChannelInboundHandlerAdapter {
    private final byte[] bytes;

    FirstBytes(byte[] bytes) {
      this.bytes = bytes;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      context.pipeline().remove(this);
      context.fireChannelActive().fireChannelRead(Unpooled.wrappedBuffer(bytes));
      context.fireChannelReadComplete();
    }
  }
}
