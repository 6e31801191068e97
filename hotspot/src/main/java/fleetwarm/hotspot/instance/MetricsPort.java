package fleetwarm.hotspot.instance;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.client.Address;
import fleetwarm.client.Socket;
import fleetwarm.hotspot.wire.Listener;
import fleetwarm.hotspot.wire.SystemSockets;
import fleetwarm.sharing.cli.MetricsText;
import java.io.IOException;
import java.io.PrintStream;
import java.util.concurrent.locks.LockSupport;

/**
 * The thread of {@code --metrics}. It answers {@code GET /metrics}, and HAProxy's check of an
 * agent, to one client at a time.
 */
final class MetricsPort implements Runnable {
  private static final int REQUEST_BYTES = 8192;
  private static final long REQUEST_NS = 1_000_000_000L;
  private static final long RETRY_NS = 1_000_000_000L;

  private final Address address;
  private final String buildName;
  private final Monitor monitor;
  private final PrintStream log;

  MetricsPort(Address address, String buildName, Monitor monitor, PrintStream log) {
    this.address = address;
    this.buildName = buildName;
    this.monitor = monitor;
    this.log = log;
  }

  @Override
  public void run() {
    Listener listener = listen();
    while (true) {
      try {
        answer(listener.accept());
      } catch (IOException | OutOfMemoryError e) {
        // The service has run out of descriptors or of heap, for now.
        LockSupport.parkNanos(RETRY_NS);
      }
    }
  }

  /** Another JVM with the same options, such as a probe, may have the port for a while. */
  private Listener listen() {
    String host = address.host().replace("[", "").replace("]", "");
    for (boolean hasTold = false; ; LockSupport.parkNanos(RETRY_NS)) {
      try {
        return Listener.at(new SystemSockets().lookUp(host).getFirst(), address.port());
      } catch (IOException e) {
        if (!hasTold) {
          log.println(
              "fleetwarm: cannot offer metrics at "
                  + address
                  + ": "
                  + e.getMessage()
                  + ". It tries again each second.");
        }
        hasTold = true;
      } catch (OutOfMemoryError e) {
        // The service has run out of heap, for now.
      }
      var unused = Thread.interrupted();
    }
  }

  private void answer(Socket client) {
    try {
      String head = readHead(client);
      if (head.startsWith("weight\r\n")) {
        client.write((monitor.latest().get(Monitor.WEIGHT) + "%\n").getBytes(UTF_8));
        return;
      }
      boolean found = head.startsWith("GET /metrics ") || head.startsWith("GET /metrics?");
      String body =
          found ? MetricsText.of(monitor.latest(), buildName).toString() : "Try GET /metrics.\n";
      String response =
          (found ? "HTTP/1.1 200 OK\r\n" : "HTTP/1.1 404 Not Found\r\n")
              + MetricsText.CONTENT_TYPE
              + ("Connection: close\r\nContent-Length: " + body.getBytes(UTF_8).length)
              + ("\r\n\r\n" + body);
      client.write(response.getBytes(UTF_8));
    } catch (IOException e) {
      // The client has gone, or is too slow.
    } finally {
      client.close();
    }
  }

  private static String readHead(Socket client) throws IOException {
    long endNs = System.nanoTime() + REQUEST_NS;
    byte[] request = new byte[REQUEST_BYTES];
    String head = "";
    while (!head.contains("\r\n\r\n")) {
      int leftMs = (int) ((endNs - System.nanoTime()) / 1_000_000);
      int room = request.length - head.length();
      int count = leftMs > 0 && room > 0 ? client.read(request, head.length(), room, leftMs) : -1;
      if (count < 0) {
        throw new IOException("no whole request");
      }
      head = new String(request, 0, head.length() + count, ISO_8859_1);
    }
    return head;
  }
}
