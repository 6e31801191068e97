#!/bin/sh
# A benchmark, not a test: how much later a first answer comes on one core, with a cache that is dead, silent or dies in the pack.
# Usage: run.sh LAUNCHER [ROUNDS]. It needs a quiet machine with 8 cores.
. "$(dirname "$0")/../common.sh"
cat >Service.java <<'END'
public class Service {
  public static String handle(String request) {
    long sum = 0;
    for (String part : request.split(",")) sum += Long.parseLong(part) * 29 / 1000;
    return "fee " + sum;
  }
}
END
cat >Web.java <<'END'
import com.sun.net.httpserver.HttpServer;
import java.net.*;
import java.net.http.*;

/** Serves HTTP, and prints the last answer to the requests that it sends itself. */
public class Web {
  public static void main(String[] args) throws Exception {
    System.setProperty("sun.net.httpserver.nodelay", "true");
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext("/", call -> {
      byte[] answer = Service.handle(call.getRequestURI().getQuery()).getBytes();
      call.sendResponseHeaders(200, answer.length);
      call.getResponseBody().write(answer);
      call.close();
    });
    server.start();
    HttpClient client = HttpClient.newHttpClient();
    URI uri = URI.create("http://127.0.0.1:" + server.getAddress().getPort() + "/?1000,2000");
    String last = "";
    for (int i = Integer.parseInt(args[0]); i > 0; i--) {
      last = client.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString()).body();
    }
    System.out.println(last);
    System.exit(0);
  }
}
END
compile guest --release 17 Service.java
compile web -cp guest Web.java Service.java
jvm='-XX:+UseSerialGC -Xmx512m'
seed -cp web Web 50000
yes 1000,2000 | head -300000 | "$launcher" replay --seed -cp guest Service >/dev/null || broken "the guest was not seeded"
python3 "$here/measure.py" "$launcher" "$bin/java" "$port" "${2:-200}"
