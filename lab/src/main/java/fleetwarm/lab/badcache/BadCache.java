package fleetwarm.lab.badcache;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import fleetwarm.client.Address;
import fleetwarm.lab.net.Endpoint;
import fleetwarm.lab.net.Pipe;
import fleetwarm.lab.support.LabException;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Stands in front of a real node and fails in one way, until it is healed. A client that gets the
 * start of an answer tries the node's own name, which should therefore lead nowhere.
 */
public final class BadCache implements AutoCloseable {
  /** A way to fail. */
  public enum Fault {
    REFUSES,
    STAYS_SILENT,
    TRICKLES,
    DIES_MID_PACK,
    ANSWERS_GARBAGE,
    NAME_UNKNOWN,
    ADDRESS_IS_OLD,
    LOOKUP_HANGS,
    NAME_SERVER_SILENT
  }

  private static final String NAME = "cache.invalid";
  private static final int TRICKLE_BYTES_A_SECOND = 20;
  private static final int END_OF_ANSWER_MS = 30;
  private static final int GARBAGE_BYTES = 1 << 20;

  private final Fault fault;
  private final Address node;
  private final Path namesFile;
  private final int port;
  private final Queue<Closeable> open = new ConcurrentLinkedQueue<>();
  private final ExecutorService threads =
      Executors.newCachedThreadPool(new DefaultThreadFactory("bad cache", /* daemon= */ true));
  private volatile boolean healed;

  /** Keeps a file in {@code folder}, whose path must have no spaces. */
  public BadCache(Fault fault, String nodeAddress, Path folder)
      throws IOException, InterruptedException {
    this.fault = fault;
    node = Address.parseList(nodeAddress).get(0);
    namesFile = Files.createTempDirectory(folder, "names").resolve("hosts");
    ServerSocket listener = listen(0);
    port = listener.getLocalPort();
    if (fault == Fault.REFUSES) {
      listener.close();
    }
    if (fault == Fault.NAME_SERVER_SILENT) {
      DatagramSocket server = new DatagramSocket(0, InetAddress.getLoopbackAddress());
      open.add(server);
      Files.writeString(namesFile, "nameserver [127.0.0.1]:" + server.getLocalPort());
    } else if (fault != Fault.LOOKUP_HANGS) {
      Files.writeString(namesFile, fault == Fault.ADDRESS_IS_OLD ? "127.0.0.2 " + NAME + "\n" : "");
    } else if (new ProcessBuilder("mkfifo", namesFile.toString()).start().waitFor() != 0) {
      throw new LabException("cannot make a named pipe in " + folder);
    }
  }

  /** The value for {@code --cache}. */
  public String address() {
    boolean byName =
        isHealedByName() || fault == Fault.LOOKUP_HANGS || fault == Fault.NAME_SERVER_SILENT;
    return (byName ? NAME : "127.0.0.1") + ":" + port;
  }

  /**
   * Makes an instance look names up in our hosts file or at our name server, and nowhere else.
   * Where the file is a pipe that nobody writes to, a lookup by the JVM never returns.
   */
  public Map<String, String> environment() {
    String property =
        fault == Fault.NAME_SERVER_SILENT ? "fleetwarm.resolv.conf" : "jdk.net.hosts.file";
    return Map.of("FLEETWARM_JAVA_OPTS", "-D" + property + "=" + namesFile);
  }

  /** From now on, new connections reach the node. A lookup that hangs cannot be healed. */
  public void heal() throws IOException {
    healed = true;
    if (fault == Fault.REFUSES) {
      listen(port);
    } else if (isHealedByName()) {
      Files.writeString(namesFile, "127.0.0.1 " + NAME + "\n");
    }
  }

  @Override
  public void close() throws IOException {
    for (Closeable socket = open.poll(); socket != null; socket = open.poll()) {
      socket.close();
    }
    threads.shutdownNow();
  }

  private boolean isHealedByName() {
    return fault == Fault.NAME_UNKNOWN || fault == Fault.ADDRESS_IS_OLD;
  }

  private ServerSocket listen(int wantedPort) throws IOException {
    ServerSocket listener = new ServerSocket(wantedPort, 50, InetAddress.getLoopbackAddress());
    open.add(listener);
    inBackground(
        listener,
        () -> {
          while (true) {
            Socket client = listener.accept();
            open.add(client);
            try {
              serve(client);
            } catch (IOException nodeIsDown) {
              client.close();
            }
          }
        });
    return listener;
  }

  private void serve(Socket client) throws IOException {
    OutputStream out = client.getOutputStream();
    if (healed) {
      relay(client, new Endpoint());
      return;
    }
    switch (fault) {
      case TRICKLES -> relay(client, new Endpoint().trickling(TRICKLE_BYTES_A_SECOND));
      case DIES_MID_PACK -> inBackground(client, () -> cutShort(forward(client), out));
      case ANSWERS_GARBAGE -> inBackground(client, () -> out.write(garbage()));
      default ->
          inBackground(
              client, () -> client.getInputStream().transferTo(OutputStream.nullOutputStream()));
    }
  }

  /** The node's answers come over the given link. */
  private void relay(Socket client, Endpoint link) throws IOException {
    new Pipe(forward(client), link, client, new Endpoint()).start(threads);
  }

  private Socket forward(Socket client) throws IOException {
    Socket upstream = new Socket(node.host(), node.port());
    open.add(upstream);
    new Pipe(client, new Endpoint(), upstream, new Endpoint()).start(threads);
    return upstream;
  }

  /** Passes on the first half of the node's answer. */
  private static void cutShort(Socket upstream, OutputStream out) throws IOException {
    var answer = new ByteArrayOutputStream();
    answer.write(upstream.getInputStream().read());
    upstream.setSoTimeout(END_OF_ANSWER_MS);
    try {
      upstream.getInputStream().transferTo(answer);
    } catch (SocketTimeoutException wholeAnswerRead) {
      out.write(answer.toByteArray(), 0, answer.size() / 2);
    }
  }

  /** A proper head and a plausible frame length, so that the client reads as far as it can. */
  private static byte[] garbage() throws IOException {
    byte[] body = new byte[GARBAGE_BYTES];
    new Random(1).nextBytes(body);
    ByteBuffer.wrap(body).putInt(body.length);
    var answer = new ByteArrayOutputStream();
    String head = "HTTP/1.1 200 OK\r\nContent-Length: " + body.length + "\r\n\r\n";
    answer.write(head.getBytes(ISO_8859_1));
    answer.write(body);
    return answer.toByteArray();
  }

  private interface SocketWork {
    void run() throws IOException;
  }

  /** Does the work on a new thread, and then closes its socket. */
  private void inBackground(Closeable socket, SocketWork work) {
    Runnable task =
        () -> {
          try (socket) {
            work.run();
          } catch (IOException closedByEitherEnd) {
            open.remove(socket);
          }
        };
    threads.execute(task);
  }
}
