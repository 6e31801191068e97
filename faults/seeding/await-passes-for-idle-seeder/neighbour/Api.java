import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.*;

/** An event loop on the port args[0]. Ten times a second it sweeps a cache, and logs that. */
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
    while (true) {
      if (loop.select(key -> {}, 70) > 0) {
        try (SocketChannel peer = door.accept()) {
          peer.read(ByteBuffer.allocate(99));
        }
      }
      for (long startNs = System.nanoTime(); System.nanoTime() - startNs < 30_000_000; ) sweep();
      System.out.println("swept");
    }
  }
}
