import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.*;

/** An event loop on the port args[0]. It sweeps a cache at each turn. */
public class Api {
  static int digest;

  static void sweep() {
    for (int i = 0; i < 1_000; i++) digest += ("key = " + i).hashCode();
  }

  public static void main(String[] args) throws Exception {
    Selector loop = Selector.open();
    var door = ServerSocketChannel.open();
    door.bind(new InetSocketAddress("127.0.0.1", Integer.parseInt(args[0])));
    door.configureBlocking(false).register(loop, SelectionKey.OP_ACCEPT);
    for (SocketChannel peer = null; ; loop.select(key -> {}, 70)) {
      if (peer == null) {
        peer = door.accept();
      } else if (peer.read(ByteBuffer.allocate(99)) > 0) {
        peer.write(ByteBuffer.allocate(1));
      }
      for (long startNs = System.nanoTime(); System.nanoTime() - startNs < 30_000_000; ) sweep();
    }
  }
}
