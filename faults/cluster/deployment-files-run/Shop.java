import com.sun.net.httpserver.HttpServer;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;

/** A service on the port that the pods name. It obeys the property that ends a training run. */
public class Shop {
  static long price(long item) {
    long sum = 0;
    for (int i = 0; i < 1000; i++) {
      sum += (item * 31 + i) % 97;
    }
    return sum;
  }

  public static void main(String[] arguments) throws Exception {
    System.setProperty("sun.net.httpserver.nodelay", "true");
    HttpServer server = HttpServer.create(new InetSocketAddress(8080), 0);
    server.createContext(
        "/",
        exchange -> {
          long sum = 0;
          for (int item = 0; item < 1000; item++) {
            sum += price(item);
          }
          byte[] answer = Long.toString(sum).getBytes(StandardCharsets.UTF_8);
          exchange.sendResponseHeaders(200, answer.length);
          exchange.getResponseBody().write(answer);
          exchange.close();
        });
    server.start();
    if (System.getProperty("spring.context.exit") != null) {
      System.exit(0);
    }
  }
}
