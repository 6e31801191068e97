package fleetwarm.app.training;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.app.Main;
import fleetwarm.protocol.FleetKey;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.Collections;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/**
 * Loads the classes that a start needs, while the JVM lists them for the archive: all of the
 * instance's own, and those of the JDK that a cold start and then a warm start use.
 */
public final class Training {
  private static final long LIMIT_NS = 60_000_000_000L;
  private static final long PAUSE_MS = 20;
  private static final int REQUESTS_A_ROUND = 20;

  private final long startNs = System.nanoTime();
  private final String jar = System.getProperty("java.class.path");
  private final Path folder;

  private Training(Path folder) {
    this.folder = folder;
  }

  /** Takes a folder that it may fill. */
  public static void main(String[] arguments) {
    try {
      new Training(Path.of(arguments[0])).train();
      System.exit(0); // Stops the instances as a signal would.
    } catch (IOException | ClassNotFoundException | InterruptedException e) {
      System.err.println("fleetwarm: the training run failed: " + e);
      System.exit(1);
    }
  }

  private void train() throws IOException, ClassNotFoundException, InterruptedException {
    loadEveryClass();
    StandInNode node = new StandInNode(FleetKey.generate().create(folder.resolve("key")));
    int nodePort = node.start();
    int cold = serve(nodePort);
    while (!node.hasEntries()) {
      sendRequests(cold);
    }
    int warm = serve(nodePort);
    while (!hasCounted(warm, "entries_received")) {
      pause(); // With requests, it might compile everything itself before the pack is there.
    }
    sendRequests(warm);
  }

  private static boolean hasCounted(int port, String statistic) {
    return ask(port, "GET /metrics").matches("(?s).*" + statistic + "_total [1-9].*");
  }

  private void loadEveryClass() throws IOException, ClassNotFoundException {
    try (ZipFile zip = new ZipFile(jar)) {
      for (ZipEntry entry : Collections.list(zip.entries())) {
        String name = entry.getName();
        if (name.endsWith(".class") && (name.startsWith("fleetwarm/") || name.startsWith("org/"))) {
          String binaryName = name.replace(".class", "").replace('/', '.');
          Class.forName(binaryName, false, Training.class.getClassLoader());
        }
      }
    }
  }

  /** Starts an instance in this process, and returns its port. */
  private int serve(int nodePort) throws IOException, InterruptedException {
    int port;
    try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = free.getLocalPort();
    }
    String host = InetAddress.getLoopbackAddress().getHostAddress();
    Main.main(
        new String[] {
          "serve",
          "--class-path=" + jar,
          "--listen=" + host + ":" + port,
          "--cache=" + host + ":" + nodePort,
          "--key-file=" + folder.resolve("key"),
          "--stats=" + folder.resolve(port + ".json"),
          Sample.class.getName()
        });
    return port;
  }

  private void sendRequests(int port) throws IOException, InterruptedException {
    for (int i = 0; i < REQUESTS_A_ROUND; i++) {
      ask(port, "POST /handle");
    }
    pause();
  }

  private void pause() throws IOException, InterruptedException {
    if (System.nanoTime() - startNs > LIMIT_NS) {
      throw new IOException("no code went from one instance to the other in 60 s");
    }
    Thread.sleep(PAUSE_MS);
  }

  /** Returns the whole response, or nothing while the instance is not yet listening. */
  private static String ask(int port, String methodAndPath) {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      String request = methodAndPath + " HTTP/1.0\r\nContent-Length: 3\r\n\r\n7 x";
      socket.getOutputStream().write(request.getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    } catch (IOException e) {
      return "";
    }
  }
}
