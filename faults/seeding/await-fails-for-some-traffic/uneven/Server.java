import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;

/** Answers each message on the port args[1] after 60 ms of work, on the kind of thread args[0]. */
public class Server {
  static int digest;

  static void work() {
    for (int i = 0; i < 1_000; i++) digest += ("key = " + i).hashCode();
  }

  static void serve(int port) {
    try (var server = ServerSocketChannel.open().bind(new InetSocketAddress("127.0.0.1", port));
        var peer = server.accept()) {
      while (peer.read(ByteBuffer.allocate(99)) > 0) {
        for (long startNs = System.nanoTime(); System.nanoTime() - startNs < 60_000_000; ) work();
        peer.write(ByteBuffer.allocate(1));
      }
    } catch (IOException e) {
      throw new IllegalStateException(e);
    }
  }

  public static void main(String[] args) throws Exception {
    Thread.Builder kind = args[0].equals("virtual") ? Thread.ofVirtual() : Thread.ofPlatform();
    kind.start(() -> serve(Integer.parseInt(args[1]))).join();
  }
}
