package fleetwarm.app.serve;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import fleetwarm.app.requests.Handler;
import fleetwarm.app.requests.RequestLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;

/** The same endpoints on the JDK's HttpServer, whose exchanges run on the guest thread. */
public final class JdkServer implements RequestLoop, Executor, Runnable {
  private final HttpServer server;
  private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
  private volatile boolean stopping;

  public JdkServer(InetSocketAddress address) throws IOException {
    System.setProperty("sun.net.httpserver.nodelay", "true");
    server = HttpServer.create(address, 4096);
  }

  @Override
  public void run(Handler handler) throws InterruptedException {
    Endpoints endpoints = new Endpoints(handler);
    server.createContext(
        "/",
        new HttpHandler() {
          @Override
          public void handle(HttpExchange exchange) throws IOException {
            byte[] body = exchange.getRequestBody().readNBytes(RequestParser.MAX_BODY_BYTES);
            String path = exchange.getRequestURI().getPath();
            Response response =
                endpoints.answer(new Request(exchange.getRequestMethod(), path, body, true));
            int status = Integer.parseInt(response.status().substring(0, 3));
            exchange.sendResponseHeaders(status, response.body().length);
            exchange.getResponseBody().write(response.body());
            exchange.close();
          }
        });
    server.setExecutor(this);
    server.start();
    while (!stopping) {
      Runnable task = handler.work() ? tasks.poll() : tasks.take();
      if (task != null) {
        task.run();
      }
    }
    server.stop(0);
  }

  @Override
  public void execute(Runnable exchange) {
    tasks.add(exchange);
  }

  /** The empty task that wakes the loop. */
  @Override
  public void run() {}

  @Override
  public void wake() {
    tasks.add(this);
  }

  @Override
  public void stop() {
    stopping = true;
    wake();
  }
}
