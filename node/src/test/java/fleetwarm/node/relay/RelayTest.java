package fleetwarm.node.relay;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import fleetwarm.client.Address;
import fleetwarm.node.LocalCluster;
import fleetwarm.protocol.Relaying;
import fleetwarm.protocol.Roster;
import fleetwarm.protocol.Sealer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class RelayTest {
  private static final byte[] FRAME = ByteBuffer.allocate(200).putInt(200).putLong(20, 7).array();
  private static final String NONCE = Relaying.hex(Sealer.nonce(FRAME));
  private static final byte[] HANGS = {};
  private static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  private final List<HttpServer> servers = new ArrayList<>();

  @AfterEach
  void stop() {
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void segment_namedNodeHangs_comesFromAnotherThatHasIt() throws Exception {
    Address hanging = node(Map.of(Relaying.PATH + NONCE, HANGS));
    List<Address> nodes =
        List.of(hanging, node(Map.of()), node(Map.of(Relaying.PATH + NONCE, FRAME)));
    try (Relay relay = new Relay(ANY_PORT, nodes, 1 << 20)) {
      LocalCluster.await("the segment", () -> gets(relay, hanging));
    }
  }

  @Test
  void segment_namedNodeIsNew_isAskedOnlyOnceItIsAMember() throws Exception {
    Map<String, byte[]> pages = new ConcurrentHashMap<>();
    Address newcomer = node(Map.of(Relaying.PATH + NONCE, FRAME));
    try (Relay relay = new Relay(ANY_PORT, List.of(node(pages)), 1 << 20)) {
      assertThat(gets(relay, newcomer)).isFalse();
      pages.put(Roster.PATH, (newcomer + "\n").getBytes(UTF_8));
      LocalCluster.await("the segment", () -> gets(relay, newcomer));
    }
  }

  @Test
  void tick_nodeTrickles_lagsAfterFiveTicksUnlessItIsIdleOrMakesHeadway() {
    Health health = new Health();
    health.answeredAProbeIn(0);
    for (int tick = 1; tick <= 20; tick++) {
      assertThat(health.tick(tick <= 10, 30_000L * Math.min(tick, 10))).isFalse();
    }
    for (int tick = 1; tick <= 5; tick++) {
      assertThat(health.tick(true, 300_000 + 1_000L * tick)).isEqualTo(tick == 5);
    }
  }

  private static boolean gets(Relay relay, Address named) {
    return relay
        .segment(NONCE, named.toString())
        .handle((got, failure) -> Arrays.equals(got, FRAME))
        .join();
  }

  private Address node(Map<String, byte[]> pages) throws IOException {
    HttpServer server = HttpServer.create(ANY_PORT, 0);
    server.createContext(
        "/",
        exchange -> {
          byte[] page = pages.get(exchange.getRequestURI().getPath());
          if (page == null) {
            exchange.sendResponseHeaders(404, -1);
          } else if (page.length > 0) {
            exchange.sendResponseHeaders(200, page.length);
            exchange.getResponseBody().write(page);
            exchange.close();
          }
        });
    server.start();
    servers.add(server);
    return new Address("127.0.0.1", server.getAddress().getPort());
  }
}
