package fleetwarm.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The length of a frame shows where it came from. */
class RelayLinkTest extends Fixture {
  private static final int FROM_THE_NODE = 200;
  private static final int FROM_THE_RELAY = 300;

  private volatile CompletableFuture<Boolean> pause = new CompletableFuture<>();
  private Link node;
  private RelayLink relay;

  @BeforeEach
  void start() throws IOException {
    closing(() -> pause.complete(true));
    node = linkTo(serve(FROM_THE_NODE, () -> {}));
    relay = new RelayLink(serve(FROM_THE_RELAY, () -> pause.join()), new Resolver(), () -> {});
    closing(relay::end);
  }

  @Test
  void fetch_relayPausesInAHerd_readsFromTheNodeAndThenReturns() throws Exception {
    eventually(this::takesADetourAndReturns);
  }

  @Test
  void fetch_relayPausesOutsideAHerd_fails() {
    relay.begin(/* mayBeAHerd= */ false, 0);

    assertThatThrownBy(this::fetch).isInstanceOf(SocketTimeoutException.class);
  }

  @Test
  void fetch_relayWaitsForItsNode_letsTheFollowerWorkMeanwhile() throws Exception {
    ServerSocket door = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    closing(door::close);
    CompletableFuture<Boolean> worked = new CompletableFuture<>();
    Threads.start("test", () -> sendHeartbeats(door));
    Address at = new Address("127.0.0.1", door.getLocalPort());
    relay = new RelayLink(at, new Resolver(), () -> worked.complete(true));

    eventually(() -> worksDuringAFetch(worked));
  }

  @Test
  void fetch_nodeIsSlowOnADetour_letsTheFollowerWorkMeanwhile() throws Exception {
    CompletableFuture<Boolean> worked = new CompletableFuture<>();
    node = linkTo(serve(FROM_THE_NODE, () -> pause.join()));
    relay =
        new RelayLink(
            serve(FROM_THE_RELAY, () -> pause.join()), new Resolver(), () -> worked.complete(true));

    eventually(() -> worksDuringAFetch(worked));
  }

  private boolean worksDuringAFetch(CompletableFuture<Boolean> worked) {
    relay.begin(/* mayBeAHerd= */ true, 0);
    try {
      fetch();
    } catch (IOException late) {
      relay.shun(late);
    }
    relay.end();
    return worked.isDone();
  }

  private static void sendHeartbeats(ServerSocket door) {
    while (!door.isClosed()) {
      try (var caller = door.accept()) {
        for (; !door.isClosed(); Threads.sleep(25)) {
          caller.getOutputStream().write("HTTP/1.1 102 Processing\r\n\r\n".getBytes(US_ASCII));
        }
      } catch (IOException hungUp) {
        // It may call again.
      }
    }
  }

  private Link linkTo(Address at) {
    Link link =
        new Network(List.of(at), key, Approach.ANY, new Resolver(), new Meters(), 100)
            .newLinks()
            .get(0);
    link.target = at.host();
    return link;
  }

  /** False if a busy machine has made either server seem dead. */
  private boolean takesADetourAndReturns() {
    pause = new CompletableFuture<>();
    relay.begin(/* mayBeAHerd= */ true, 0);
    try {
      int first = fetch();
      pause.complete(true);
      int last = fetch();
      for (long endNs = Clock.after(PATIENCE_MS); last == first && Clock.msUntil(endNs) > 0; ) {
        last = fetch();
      }
      return first == FROM_THE_NODE && last == FROM_THE_RELAY && !relay.isPaused();
    } catch (IOException late) {
      relay.shun(late);
      return false;
    } finally {
      pause.complete(true);
      relay.end();
    }
  }

  private int fetch() throws IOException {
    return relay.fetch(node, List.of(new byte[1])).length();
  }

  private Address serve(int length, Runnable first) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          first.run();
          exchange.sendResponseHeaders(200, length);
          exchange.getResponseBody().write(ByteBuffer.allocate(length).putInt(length).array());
          exchange.close();
        });
    server.start();
    closing(() -> server.stop(0));
    return new Address("127.0.0.1", server.getAddress().getPort());
  }
}
