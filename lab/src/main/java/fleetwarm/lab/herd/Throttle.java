package fleetwarm.lab.herd;

import fleetwarm.client.Address;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Stands for a node's network link: a proxy whose connections take turns at a fixed rate. It loses
 * no packets, and so is kinder than a real link that is full.
 */
final class Throttle extends ChannelInitializer<Channel> {
  private static final int TURN_BYTES = 32 << 10;

  private final Address node;
  private final double nsPerByte;
  private final AtomicLong freeAtNs = new AtomicLong(System.nanoTime());
  private final AtomicLong bytesSent = new AtomicLong();

  Throttle(Address node, int megabitsPerSecond) {
    this.node = node;
    nsPerByte = 8_000.0 / megabitsPerSecond;
  }

  Address listen(EventLoopGroup loops) {
    Channel server =
        new ServerBootstrap()
            .group(loops)
            .channel(NioServerSocketChannel.class)
            .childOption(ChannelOption.AUTO_READ, false)
            .childHandler(this)
            .bind("127.0.0.1", 0)
            .syncUninterruptibly()
            .channel();
    return new Address("127.0.0.1", ((InetSocketAddress) server.localAddress()).getPort());
  }

  /** The bytes that crossed the link since the last call. */
  long takeBytesSent() {
    return bytesSent.getAndSet(0);
  }

  @Override
  protected void initChannel(Channel client) {
    var unused =
        Caller.connect(client.eventLoop(), node, new Forward(client, /* capped= */ true))
            .whenComplete(
                (upstream, failure) -> {
                  if (failure == null) {
                    client.pipeline().addLast(new Forward(upstream, /* capped= */ false));
                  } else {
                    var unusedClose = client.close();
                  }
                });
  }

  /** Books the link for these bytes, and returns how long it is until they are through. */
  private long book(int bytes) {
    long nowNs = System.nanoTime();
    bytesSent.addAndGet(bytes);
    return freeAtNs.updateAndGet(free -> Math.max(free, nowNs) + (long) (bytes * nsPerByte))
        - nowNs;
  }

  /** Passes one turn's bytes on, and reads the next when they are written. */
  private final class Forward extends ChannelInboundHandlerAdapter {
    private final Channel target;
    private final boolean capped;

    Forward(Channel target, boolean capped) {
      this.target = target;
      this.capped = capped;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
      context
          .channel()
          .config()
          .setAutoRead(false)
          .setRecvByteBufAllocator(new FixedRecvByteBufAllocator(TURN_BYTES));
      if (context.channel().isActive()) {
        context.read();
      }
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      context.read();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      Runnable pass =
          () -> {
            var unused =
                target
                    .writeAndFlush(bytes)
                    .addListener(
                        written -> {
                          if (written.isSuccess()) {
                            context.read();
                          } else {
                            end(context);
                          }
                        });
          };
      long delayNs = capped ? book(((ByteBuf) bytes).readableBytes()) : 0;
      var unused = context.executor().schedule(pass, delayNs, TimeUnit.NANOSECONDS);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      end(context);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable reset) {
      end(context);
    }

    private void end(ChannelHandlerContext context) {
      var unusedSource = context.close();
      var unusedTarget = target.close();
    }
  }
}
