import java.io.IOException;
import java.net.*;
import java.nio.ByteBuffer;
import java.nio.channels.*;

/** Answers each message on the port args[1], in the way args[0], with a millisecond of work. */
public class Server {
  static byte[] answer() {
    int digest = 0;
    for (int i = 0; i < 20_000; i++) digest += ("key = " + i).hashCode();
    return new byte[] {(byte) digest};
  }

  public static void main(String[] args) throws Exception {
    var address = new InetSocketAddress("127.0.0.1", Integer.parseInt(args[1]));
    switch (args[0]) {
      case "virtual" -> Thread.startVirtualThread(() -> block(address)).join();
      case "nio2" -> {
        var server = AsynchronousServerSocketChannel.open().bind(address);
        for (var peer = server.accept().get(); peer.read(ByteBuffer.allocate(99)).get() > 0; ) {
          peer.write(ByteBuffer.wrap(answer())).get();
        }
      }
      default -> {
        for (var socket = DatagramChannel.open().bind(address); ; ) {
          SocketAddress peer = socket.receive(ByteBuffer.allocate(99));
          socket.send(ByteBuffer.wrap(answer()), peer);
        }
      }
    }
  }

  static void block(InetSocketAddress address) {
    try (var server = ServerSocketChannel.open().bind(address);
        var peer = server.accept()) {
      while (peer.read(ByteBuffer.allocate(99)) > 0) peer.write(ByteBuffer.wrap(answer()));
    } catch (IOException e) {
      throw new IllegalStateException(e);
    }
  }
}
