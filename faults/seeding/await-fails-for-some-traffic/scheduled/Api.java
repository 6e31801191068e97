import com.sun.net.httpserver.HttpServer;
import java.net.InetSocketAddress;
import java.util.concurrent.Executors;

/** The JDK's HTTP server on the port args[0], with the kind of pool args[1]. */
public class Api {
  public static void main(String[] args) throws Exception {
    var server =
        HttpServer.create(new InetSocketAddress("127.0.0.1", Integer.parseInt(args[0])), 0);
    server.setExecutor(
        args[1].equals("scheduled")
            ? Executors.newScheduledThreadPool(4)
            : Executors.newFixedThreadPool(4));
    server.createContext(
        "/",
        exchange -> {
          int digest = 0;
          for (int i = 0; i < 20_000; i++) digest += ("key = " + i).hashCode();
          exchange.sendResponseHeaders(200, 1);
          exchange.getResponseBody().write(digest);
          exchange.close();
        });
    server.start();
  }
}
