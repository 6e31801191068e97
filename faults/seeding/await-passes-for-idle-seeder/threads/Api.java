import com.sun.net.httpserver.HttpServer;
import java.net.InetSocketAddress;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** Answers health checks on the port args[0]. Its timer sweeps a cache, and reads nothing. */
public class Api {
  static int digest;

  static void sweep() {
    for (long startNs = System.nanoTime(); System.nanoTime() - startNs < 140_000_000; )
      for (int i = 0; i < 1_000; i++) digest += ("key = " + i).hashCode();
  }

  public static void main(String[] args) throws Exception {
    var server =
        HttpServer.create(new InetSocketAddress("127.0.0.1", Integer.parseInt(args[0])), 0);
    server.createContext("/", exchange -> exchange.sendResponseHeaders(204, -1));
    server.start();
    Runnable task = args[1].equals("threads") ? () -> new Thread(Api::sweep).start() : Api::sweep;
    Executors.newScheduledThreadPool(1).scheduleAtFixedRate(task, 0, 200, TimeUnit.MILLISECONDS);
  }
}
