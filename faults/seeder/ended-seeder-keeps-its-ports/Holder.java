import java.net.*;
import java.nio.channels.*;
import java.nio.file.*;

/**
 * Takes three ports from the first and a lock, in each way of waiting, and exits at its input's
 * end.
 */
public class Holder {
  static FileLock lock;

  static int mix(int x) {
    return (x * 31 + 7) ^ (x >>> 3);
  }

  public static void main(String[] args) throws Exception {
    int port = Integer.parseInt(args[0]);
    InetAddress host = InetAddress.getByName("127.0.0.1");
    lock =
        FileChannel.open(Path.of("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)
            .lock();
    ServerSocket blocking = new ServerSocket(port, 9, host);
    Selector selector = Selector.open();
    ServerSocketChannel.open()
        .bind(new InetSocketAddress(host, port + 1))
        .configureBlocking(false)
        .register(selector, SelectionKey.OP_ACCEPT);
    DatagramSocket datagrams = new DatagramSocket(port + 2, host);
    await(() -> blocking.accept().getInputStream().read());
    await(blocking::accept);
    await(selector::select);
    await(() -> datagrams.receive(new DatagramPacket(new byte[1], 1)));
    System.out.println("ready");
    System.in.read();
    long sum = 0;
    for (int i = 0; i < 30_000_000; i++) sum += mix(i);
    System.out.println(sum);
    System.exit(0);
  }

  interface Wait {
    void run() throws Exception;
  }

  static void await(Wait wait) {
    new Thread(
            () -> {
              try {
                wait.run();
              } catch (Exception e) {
                System.out.println(e);
              }
            })
        .start();
  }
}
