import fleetwarm.protocol.Cursor;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Outgoing;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.Sealer;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.nio.file.Path;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * The first polls of many clients. Whole clients show the same, but take minutes. Usage: {@code
 * Jobs NODE KEY_FILE COUNT}.
 */
public class Jobs {
  public static void main(String[] args) throws Exception {
    FleetKey key = FleetKey.read(Path.of(args[1]));
    Request poll = new Request.Follow(key.scope().place(Hash.of(new byte[1])), "", Cursor.START, 0);
    Callable<byte[]> job =
        () -> {
          URLConnection http =
              URI.create("http://" + args[0] + Request.PATH).toURL().openConnection(Proxy.NO_PROXY);
          http.setDoOutput(true);
          http.getOutputStream().write(new Outgoing(new Sealer(key), 0, poll).body());
          try (InputStream answer = http.getInputStream()) {
            return answer.readAllBytes();
          }
        };
    ExecutorService pool = Executors.newFixedThreadPool(64);
    try {
      for (var done : pool.invokeAll(Collections.nCopies(Integer.parseInt(args[2]), job))) {
        done.get();
      }
    } finally {
      pool.shutdown();
    }
  }
}
