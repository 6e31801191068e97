package fleetwarm.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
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
    Resolver resolver = new Resolver();
    Address nodeAt = serve(FROM_THE_NODE, () -> {});
    node =
        new Network(List.of(nodeAt), key, Approach.ANY, resolver, new Meters(), 100)
            .newLinks()
            .get(0);
    node.target = nodeAt.host();
    relay = new RelayLink(serve(FROM_THE_RELAY, () -> pause.join()), resolver);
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
