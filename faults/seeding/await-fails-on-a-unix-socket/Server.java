import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;

/** Answers each connection on a new thread. It listens on the port args[1], or the path args[0]. */
public class Server {
  static int step(int sum, int letter) {
    return sum * 31 + (letter ^ sum >>> 3);
  }

  static void answer(SocketChannel peer) {
    try (peer) {
      int sum = peer.read(ByteBuffer.allocate(99));
      for (int i = 0; i < 1_000_000; i++) sum = step(sum, i);
      peer.write(ByteBuffer.allocate(4).putInt(0, sum));
    } catch (IOException gone) {
      // The client has hung up.
    }
  }

  public static void main(String[] args) throws IOException {
    ServerSocketChannel door =
        args[0].equals("tcp")
            ? ServerSocketChannel.open()
                .bind(new InetSocketAddress("127.0.0.1", Integer.parseInt(args[1])))
            : ServerSocketChannel.open(StandardProtocolFamily.UNIX)
                .bind(UnixDomainSocketAddress.of(args[0] + ".socket"));
    while (true) {
      SocketChannel peer = door.accept();
      new Thread(() -> answer(peer)).start();
    }
  }
}
