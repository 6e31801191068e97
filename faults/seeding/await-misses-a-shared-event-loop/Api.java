import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.*;
import io.netty.channel.*;
import io.netty.channel.epoll.*;

/**
 * Listens on the port args[0], by Netty's native transport, and answers with a head and a body. If
 * args[1] is "shared", the loops that answer also accept.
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
    peer.write(Unpooled.wrappedBuffer(new byte[100]));
    peer.writeAndFlush(Unpooled.wrappedBuffer(answer()));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext peer, Throwable reset) {
    peer.close();
  }

  public static void main(String[] args) throws Exception {
    var workers = new EpollEventLoopGroup(2);
    new ServerBootstrap()
        .group(args[1].equals("shared") ? workers : new EpollEventLoopGroup(1), workers)
        .channel(EpollServerSocketChannel.class)
        .childHandler(new Api())
        .bind("127.0.0.1", Integer.parseInt(args[0]))
        .sync();
  }
}
