import com.sun.net.httpserver.HttpServer;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.TreeMap;

/** Serves on a port, and counts its requests. Without one it takes a few orders and waits. */
public class Shop {
  static final Map<String, Integer> requests = new TreeMap<>();
  static long total;

  static long price(long item) {
    return (item * 31 + 7) % 97;
  }

  static String answer(String path) {
    requests.merge(path, 1, Integer::sum);
    for (int i = 0; path.equals("/order") && i < 2_000; i++) {
      total += price(i);
    }
    StringBuilder page = new StringBuilder();
    requests.forEach(
        (uri, count) -> page.append("requests_total{uri=\"" + uri + "\"} " + count + "\n"));
    return page.toString();
  }

  public static void main(String[] args) throws Exception {
    if (args.length == 0) {
      for (int i = 0; i < 100; i++) {
        total += price(i);
      }
      System.in.read();
      return;
    }
    System.setProperty("sun.net.httpserver.nodelay", "true");
    HttpServer server =
        HttpServer.create(new InetSocketAddress("127.0.0.1", Integer.parseInt(args[0])), 0);
    server.createContext(
        "/",
        exchange -> {
          byte[] page = answer(exchange.getRequestURI().getPath()).getBytes();
          exchange.sendResponseHeaders(200, page.length);
          exchange.getResponseBody().write(page);
          exchange.close();
        });
    server.start();
  }
}
