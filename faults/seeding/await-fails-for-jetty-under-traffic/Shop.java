import java.net.InetSocketAddress;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.util.Callback;

/** Jetty as it comes, with a handler that may block, as a servlet does. */
public class Shop extends Handler.Abstract {
  @Override
  public boolean handle(Request request, Response response, Callback callback) {
    Content.Sink.write(response, true, "price " + price(request.getHttpURI().getPath()), callback);
    return true;
  }

  static long price(String item) {
    long sum = item.length();
    for (int i = 0; i < 100_000; i++) {
      sum = sum * 31 + (sum >>> 7);
    }
    return sum;
  }

  public static void main(String[] args) throws Exception {
    Server server = new Server(new InetSocketAddress("127.0.0.1", Integer.parseInt(args[0])));
    server.setHandler(new Shop());
    server.start();
    System.out.println("ready");
  }
}
