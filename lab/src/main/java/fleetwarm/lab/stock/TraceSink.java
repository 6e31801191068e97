package fleetwarm.lab.stock;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for Datadog's daemon on the loopback address, so that its agent does all its usual
 * work. It drops each trace, and runs from its first use until the lab exits.
 */
final class TraceSink {
  /** Stands for its address in a JVM's options. */
  static final String URL = "{traces}";

  private static final String HOST = "127.0.0.1";

  /** Says both which requests it takes, and that every trace is wanted. */
  private static final byte[] ANSWER =
      "{\"endpoints\":[\"/v0.4/traces\"],\"rate_by_service\":{}}".getBytes(UTF_8);

  private static @Nullable HttpServer server;

  private TraceSink() {}

  static synchronized String url() throws IOException {
    if (server == null) {
      server = HttpServer.create(new InetSocketAddress(HOST, 0), 0);
      server.createContext("/", TraceSink::answer);
      // The server's own thread takes after the one that starts it.
      Thread starter = new Thread(server::start);
      starter.setDaemon(true);
      starter.start();
    }
    return "http://" + HOST + ":" + server.getAddress().getPort();
  }

  private static void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
      exchange.sendResponseHeaders(200, ANSWER.length);
      exchange.getResponseBody().write(ANSWER);
    }
  }
}
