import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.*;
import io.netty.channel.*;
import io.netty.channel.epoll.*;
import java.util.concurrent.TimeUnit;

/**
 * Listens on the port args[0], by Netty's native transport. With args[1], a timer does the work.
 */
@ChannelHandler.Sharable
public class Api extends SimpleChannelInboundHandler<ByteBuf> {
  static byte[] answer() {
    int digest = 0;
    for (int i = 0; i < 20_000; i++) digest += ("key = " + i).hashCode();
    return new byte[] {(byte) digest};
  }

  @Override
  protected void channelRead0(ChannelHandlerContext peer, ByteBuf request) {
    peer.writeAndFlush(Unpooled.wrappedBuffer(answer()));
  }

  public static void main(String[] args) throws Exception {
    var workers = new EpollEventLoopGroup(2);
    new ServerBootstrap()
        .group(new EpollEventLoopGroup(1), workers)
        .channel(EpollServerSocketChannel.class)
        .childHandler(new Api())
        .bind("127.0.0.1", Integer.parseInt(args[0]))
        .sync();
    if (args.length > 1) workers.scheduleWithFixedDelay(Api::answer, 0, 50, TimeUnit.MILLISECONDS);
  }
}
