package fleetwarm.app.serve;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.app.PlainText;
import fleetwarm.app.requests.Handler;
import java.io.IOException;
import java.io.PrintStream;

/** What each path of {@code serve} answers. */
final class Endpoints {
  /** A request that holds less is never shed, so that small ones always get through. */
  static final int SMALL_BYTES = 4 << 10;

  /** A message may quote a whole request. */
  private static final int MAX_LOGGED_CHARS = 500;

  private final Handler handler;
  private final PrintStream log;
  private final Metrics metrics = new Metrics();
  private boolean ready;

  Endpoints(Handler handler, PrintStream log) {
    this.log = log;
    this.handler = handler;
  }

  void becomeReady() {
    ready = true;
  }

  /**
   * Whether the answer must wait for {@link #becomeReady}. A refusal would cost a probe's period.
   */
  boolean holdsBack(Request request) {
    return !ready && request.path().equals("/ready");
  }

  /** Throws an {@link OutOfMemoryError} if a request of that size has left the heap too full. */
  void requireRoomBeside(int requestBytes) {
    if (requestBytes > SMALL_BYTES) {
      handler.requireHeadroom();
    }
  }

  Response answer(Request request) {
    boolean post = request.method().equals("POST");
    boolean get = request.method().equals("GET") || request.method().equals("HEAD");
    return switch (request.path()) {
      case "/handle" -> post ? handle(request.body()) : only("POST");
      case "/explain" -> post ? explain(request.body()) : only("POST");
      // The server runs only once the service is initialized.
      case "/live", "/ready" -> get ? Response.text(Response.OK, "ok\n") : only("GET, HEAD");
      case "/metrics" ->
          get ? metrics.report(handler.statistics(), handler.buildName()) : only("GET, HEAD");
      default -> Response.text("404 Not Found", "try POST /handle, or /live, /ready or /metrics\n");
    };
  }

  private Response handle(byte[] body) {
    long startNs = System.nanoTime();
    handler.work();
    String request;
    try {
      request = new String(body, UTF_8);
      requireRoomBeside(body.length);
    } catch (OutOfMemoryError e) {
      return Response.NO_ROOM;
    }
    try {
      return Response.text(Response.OK, handler.handle(request));
    } catch (Handler.Failure failure) {
      String what = String.valueOf(failure.getMessage());
      String start = what.substring(0, Math.min(what.length(), MAX_LOGGED_CHARS));
      log.println("fleetwarm: a request failed: " + PlainText.line(start));
      return Response.text("500 Internal Server Error", failure.response);
    } finally {
      metrics.record(System.nanoTime() - startNs);
    }
  }

  /** In place of an answer that there is no room for. Not 503: the guest has done the request. */
  Response cannotKeepAnswer(IOException cause) {
    log.println("fleetwarm: cannot keep an answer in java.io.tmpdir until it is read: " + cause);
    return Response.text(
        "500 Internal Server Error", "the request was handled, but too many answers are unread\n");
  }

  private Response explain(byte[] question) {
    try {
      String type = "Content-Type: application/octet-stream\r\n";
      return new Response(Response.OK, type, handler.explain(question));
    } catch (Handler.Refusal e) {
      return Response.text("403 Forbidden", e.getMessage() + "\n");
    }
  }

  private static Response only(String methods) {
    byte[] advice = ("use " + methods + "\n").getBytes(UTF_8);
    String headers = Response.TEXT + "Allow: " + methods + "\r\n";
    return new Response("405 Method Not Allowed", headers, advice);
  }
}
