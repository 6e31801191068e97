package fleetwarm.node.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.client.Address;
import fleetwarm.node.LocalCluster;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The test plays both addresses of one name. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PeerLinkTest {
  private static final char END_OF_REQUEST = '#';

  private final EventLoop loop =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory()).next();
  private final List<Integer> refusalsSeen = new CopyOnWriteArrayList<>();
  private ServerSocket wrong;
  private ServerSocket right;
  private PeerLink link;

  @BeforeEach
  void listen() throws IOException {
    int port = LocalCluster.freePorts(1);
    wrong = new ServerSocket(port, 0, InetAddress.getByAddress(new byte[] {127, 0, 0, 2}));
    right = new ServerSocket(port, 0, InetAddress.getByAddress(new byte[] {127, 0, 0, 1}));
    List<InetAddress> both = List.of(wrong.getInetAddress(), right.getInetAddress());
    Address name = Address.parseList("member.test:" + port).get(0);
    link =
        new PeerLink(name, loop, (host, then) -> then.accept(both), line -> {}, e -> {}, () -> {});
  }

  @AfterEach
  void close() throws IOException {
    var unused = loop.parent().shutdownGracefully();
    wrong.close();
    right.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"hangs", "closes", "200", "401", "404"})
  void post_firstAddressIsNotThePeer_keepsTheSecond(String how) throws Exception {
    Call first = post();
    try (Socket stranger = wrong.accept();
        Socket peer = right.accept()) {
      if (!how.equals("hangs")) {
        if (!how.equals("closes")) {
          answer(stranger, how, "else");
        }
        stranger.shutdownOutput();
        stranger.getInputStream().readAllBytes();
      }
      answer(peer, "200", "peer");
      assertThat(first.isAnswered.get()).isTrue();

      Call second = post();
      answer(peer, "200", "peer");
      assertThat(second.isAnswered.get()).isTrue();
      assertThat(refusalsSeen).containsOnly(0);
    }
  }

  @Test
  void post_afterThePeerHungWhileAnotherAddressClosed_reachesThePeer() throws Exception {
    Call lost = post();
    try (Socket closing = wrong.accept()) {
      closing.shutdownOutput();
      closing.getInputStream().readAllBytes(); // Or the link may take both addresses for hung.
    }
    loop.submit(() -> {}).get();
    try (Socket hung = right.accept()) {
      loop.execute(() -> link.giveUp(lost));
      hung.getInputStream().readAllBytes();
    }

    Call next = post();
    wrong.accept().close();
    try (Socket peer = right.accept()) {
      answer(peer, "200", "peer");
      assertThat(next.isAnswered.get()).isTrue();
    }
    assertThat(lost.isAnswered).isNotDone();
  }

  @Test
  void post_noAddressIsThePeer_fails() throws Exception {
    right.close();
    Call call = post();
    try (Socket stranger = wrong.accept()) {
      answer(stranger, "200", "else");
      assertThat(call.isAnswered.get()).isFalse();
    }
  }

  private Call post() {
    Call call = new Call();
    loop.execute(() -> link.post(call));
    return call;
  }

  private static void answer(Socket socket, String status, String body) throws IOException {
    for (int next = 0; next != END_OF_REQUEST; ) {
      next = socket.getInputStream().read();
      assertThat(next).isNotNegative();
    }
    String response = "HTTP/1.1 %s So\r\nContent-Length: %s\r\n\r\n%s";
    socket
        .getOutputStream()
        .write(response.formatted(status, body.length(), body).getBytes(US_ASCII));
  }

  private final class Call implements PeerLink.Exchange {
    final CompletableFuture<Boolean> isAnswered = new CompletableFuture<>();

    @Override
    public byte[] seal(int refusals) {
      refusalsSeen.add(refusals);
      return new byte[] {END_OF_REQUEST};
    }

    @Override
    public void onProgress() {}

    @Override
    public boolean onReply(byte[] sent, byte[] reply) {
      return new String(reply, US_ASCII).equals("peer") && isAnswered.complete(true);
    }

    @Override
    public void onFailure() {
      isAnswered.complete(false);
    }
  }
}
