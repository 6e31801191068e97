package fleetwarm.app;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.protocol.FleetKey;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/**
 * The training run behind the class-data archive. The launcher has the JVM list the classes that it
 * loads, and archives those. It loads all of the instance's own classes, and has an instance serve
 * and compile a little, for the JDK's classes that this takes. The instance is its own cache
 * address, so the client seals and sends without any node.
 */
public final class Training {
  private static final int REQUESTS = 200;

  private Training() {}

  /** The guest. */
  public static final class Sample {
    private Sample() {}

    public static String handle(String request) {
      long sum = 0;
      for (int i = 0; i < 100; i++) {
        sum = step(sum, Integer.parseInt(request.trim()));
      }
      return "sum " + sum + " " + Math.sqrt((double) sum);
    }

    private static long step(long sum, int number) {
      return Math.max(sum * 31 % 1009, number);
    }
  }

  /** Takes a folder that it may fill. */
  public static void main(String[] arguments) throws Exception {
    String jar = System.getProperty("java.class.path");
    loadEveryClass(jar);
    Path key = Path.of(arguments[0], "key");
    FleetKey.generate().create(key);
    int port = freePort();
    String address = "127.0.0.1:" + port;
    Main.main(
        new String[] {
          "serve",
          "--class-path=" + jar,
          "--listen=" + address,
          "--cache=" + address,
          "--key-file=" + key,
          "--stats=" + Path.of(arguments[0], "stats"),
          Sample.class.getName()
        });
    for (int answered = 0; answered < REQUESTS; ) {
      answered += ask(port) ? 1 : 0;
      Thread.sleep(1); // Leaves the compile thread and the client time to do their part.
    }
    System.exit(0);
  }

  private static void loadEveryClass(String jar) throws IOException, ClassNotFoundException {
    try (ZipFile zip = new ZipFile(jar)) {
      for (var entries = zip.entries(); entries.hasMoreElements(); ) {
        ZipEntry entry = entries.nextElement();
        if (entry.getName().endsWith(".class")) {
          String name = entry.getName().replace(".class", "").replace('/', '.');
          Class.forName(name, false, Training.class.getClassLoader());
        }
      }
    }
  }

  private static int freePort() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    }
  }

  /** Returns false while the instance is not yet listening. If it fails, it ends the process. */
  private static boolean ask(int port) {
    try (Socket socket = new Socket(InetAddress.getByAddress(new byte[] {127, 0, 0, 1}), port)) {
      String request = "POST /handle HTTP/1.0\r\nContent-Length: 1\r\n\r\n7";
      socket.getOutputStream().write(request.getBytes(UTF_8));
      return socket.getInputStream().readAllBytes().length > 0;
    } catch (IOException e) {
      return false;
    }
  }
}
