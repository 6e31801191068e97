package fleetwarm.lab.net;

import fleetwarm.client.Address;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.CompletableFuture;

/** Connects clients, alike for every kind of server. They need no thread of their own. */
public final class Caller {
  public static final EventLoopGroup LOOPS =
      new MultiThreadIoEventLoopGroup(
          Runtime.getRuntime().availableProcessors(),
          new DefaultThreadFactory("load", /* daemon= */ true),
          NioIoHandler.newFactory());

  private Caller() {}

  public static CompletableFuture<Channel> connect(Address address, ChannelHandler... handlers) {
    ChannelFuture connecting =
        new Bootstrap()
            .group(LOOPS)
            .channel(NioSocketChannel.class)
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new AdaptiveRecvByteBufAllocator(1 << 10, 16 << 10, 256 << 10))
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel.pipeline().addLast(handlers);
                  }
                })
            .connect(address.host(), address.port());
    CompletableFuture<Channel> connected = new CompletableFuture<>();
    var unused =
        connecting.addListener(
            done -> {
              if (done.isSuccess()) {
                connected.complete(connecting.channel());
              } else {
                connected.completeExceptionally(done.cause());
              }
            });
    return connected;
  }
}
