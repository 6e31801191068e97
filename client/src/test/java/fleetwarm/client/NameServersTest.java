package fleetwarm.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import fleetwarm.codec.ByteWriter;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NameServersTest extends Fixture {
  private final NameServers client = new NameServers();
  private final List<String> failed = new CopyOnWriteArrayList<>();

  /** A name server on loopback. It gives every address behind an alias. */
  private static final class Server implements AutoCloseable {
    final Map<String, String> zone = new ConcurrentHashMap<>();
    final List<String> asked = new CopyOnWriteArrayList<>();
    final DatagramSocket socket = new DatagramSocket(0, InetAddress.getLoopbackAddress());
    final Map<String, String> ipv6 = new ConcurrentHashMap<>();
    volatile String silentFor = "none.";
    volatile boolean silent;
    volatile boolean failing;

    Server() throws IOException {
      Threads.start("name-server", this::serve);
    }

    String line() {
      return "nameserver [127.0.0.1]:" + socket.getLocalPort();
    }

    private void serve() {
      try {
        while (true) {
          DatagramPacket packet = new DatagramPacket(new byte[512], 512);
          socket.receive(packet);
          packet.setData(reply(Arrays.copyOf(packet.getData(), packet.getLength())));
          if (!silent && !asked.get(asked.size() - 1).endsWith(silentFor)) {
            socket.send(packet);
          }
        }
      } catch (IOException closed) {
        // The test is over.
      }
    }

    private byte[] reply(byte[] query) throws IOException {
      StringBuilder name = new StringBuilder();
      for (int at = 12; query[at] != 0; at += query[at] + 1) {
        name.append(new String(query, at + 1, query[at], US_ASCII)).append('.');
      }
      asked.add(name.toString());
      byte type = query[query.length - 3];
      String known = (type == 1 || ipv6.isEmpty() ? zone : ipv6).get(name.toString());
      byte[] address = known == null ? new byte[0] : InetAddress.getByName(known).getAddress();
      boolean fits = address.length == (type == 1 ? 4 : 16);
      query[2] = (byte) 0x81;
      query[3] = (byte) (failing ? 2 : known == null ? 3 : 0);
      query[7] = (byte) (fits ? 2 : 0);
      ByteWriter out = new ByteWriter().raw(query);
      if (fits) {
        out.raw(HexFormat.of().parseHex("c00c000500010000001e00040178c00c" + "0178c00c00"));
        out.u8(type).raw(HexFormat.of().parseHex("00010000001e00")).bytes(address);
      }
      return out.toByteArray();
    }

    @Override
    public void close() {
      socket.close();
    }
  }

  @Test
  void lookUp_asInAKubernetesPod_followsTheSearchListAndSeesAMoveAtOnce() throws Exception {
    Server server = closing(new Server());
    String[] settings = {server.line(), "search pay.svc.test svc.test", "options edns0 ndots:5"};
    server.zone.put("cache-0.cache.svc.test.", "127.0.0.7");

    assertThat(lookUp("cache-0.cache", settings)).containsExactly("127.0.0.7");
    assertThat(server.asked)
        .containsExactly("cache-0.cache.pay.svc.test.", "cache-0.cache.svc.test.");

    server.zone.put("cache-0.cache.svc.test.", "::1");
    assertThat(lookUp("cache-0.cache", settings)).containsExactly("0:0:0:0:0:0:0:1");
  }

  @Test
  void lookUp_enoughDotsOrALastDot_triesTheNameAsItIsFirstOrOnly() throws Exception {
    Server server = closing(new Server());

    assertThat(lookUp("a.test", server.line(), "domain b.test")).isEmpty();
    assertThat(lookUp("c.", server.line(), "domain b.test")).isEmpty();
    assertThat(server.asked).containsExactly("a.test.", "a.test.b.test.", "c.");
  }

  @Test
  void lookUp_serversSilentFailingOrGone_usesTheOneThatAnswersAndThenOnlyThat() throws Exception {
    List<Server> all = List.of(new Server(), new Server(), new Server(), new Server());
    all.forEach(this::closing);
    String[] settings = all.stream().map(Server::line).toArray(String[]::new);
    all.get(0).silent = true;
    all.get(1).failing = true;
    all.get(2).close();
    all.get(3).zone.put("a.test.", "127.0.0.7");

    assertThat(lookUp("a.test", settings)).containsExactly("127.0.0.7");
    assertThat(lookUp("a.test", settings)).containsExactly("127.0.0.7");
    assertThat(all.get(0).asked).hasSize(1);
  }

  @Test
  void lookUp_searchDomainIsSilent_triesTheNameAsItIsAndNoLaterDomain() throws Exception {
    Server server = closing(new Server());
    server.silentFor = "silent.test.";
    server.zone.put("a.test.", "127.0.0.7");
    server.zone.put("a.test.other.test.", "127.0.0.8");

    assertThat(lookUp("a.test", server.line(), "search silent.test other.test", "options ndots:5"))
        .containsExactly("127.0.0.7");
  }

  @Test
  void lookUp_dualStackName_addsIpv6OnceIpv4HasFailed() throws Exception {
    Server server = closing(new Server());
    server.zone.put("a.test.", "127.0.0.7");
    server.ipv6.put("a.test.", "::1");
    assertThat(lookUp("a.test", server.line())).containsExactly("127.0.0.7");

    failed.add("127.0.0.7");
    assertThat(lookUp("a.test", server.line())).containsExactly("127.0.0.7", "0:0:0:0:0:0:0:1");
  }

  @Test
  void close_whileALookupHangs_endsIt() throws Exception {
    Server server = closing(new Server());
    server.silent = true;
    FutureTask<List<String>> lookup = new FutureTask<>(() -> lookUp("a.test", server.line()));
    Threads.start("lookup", lookup);
    eventually(() -> !server.asked.isEmpty());

    client.close();

    assertThatThrownBy(lookup::get).hasMessageContaining("given up");
  }

  private List<String> lookUp(String host, String... settings) throws IOException {
    return client.lookUp(
        host, Stream.of(settings).map(line -> List.of(line.split(" "))).toList(), failed);
  }
}
