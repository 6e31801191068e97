import java.net.*;
import java.nio.channels.ServerSocketChannel;
import java.util.List;

/** Has a session at a server, a Unix socket and a helper, and exits at its input's end. */
public class Leader {
  static List<Object> held;

  static int mix(int x) {
    return (x * 31 + 7) ^ (x >>> 3);
  }

  public static void main(String[] args) throws Exception {
    held =
        List.of(
            new Socket("127.0.0.1", Integer.parseInt(args[0])),
            ServerSocketChannel.open(StandardProtocolFamily.UNIX)
                .bind(UnixDomainSocketAddress.of("socket")),
            new ProcessBuilder("sh", "-c", "cat; : >helper-ended").start());
    long sum = 0;
    for (int i = 0; i < 30_000_000; i++) sum += mix(i);
    System.out.println("ready");
    System.in.read();
    System.out.println(sum);
    System.exit(0);
  }
}
