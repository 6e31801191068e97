package fleetwarm.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SignOfLifeTest extends Fixture {
  private static final String LIVE = "HTTP/1.1 200 OK\r\n\r\n";

  private final ByteArrayOutputStream log = new ByteArrayOutputStream();

  /** Gives everybody the same answer, and never hangs up. */
  private static final class Server implements AutoCloseable {
    final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    final List<java.net.Socket> clients = new CopyOnWriteArrayList<>();
    volatile String answer;

    Server(String answer) throws IOException {
      this.answer = answer;
      Threads.start("server", this::serve);
    }

    Address address() {
      return new Address("127.0.0.1", listener.getLocalPort());
    }

    private void serve() {
      while (!listener.isClosed()) {
        try {
          java.net.Socket client = listener.accept();
          clients.add(client);
          client.getOutputStream().write(bytes(answer));
        } catch (IOException closed) {
          // Either the client has left, or the test is over.
        }
      }
    }

    @Override
    public void close() throws IOException {
      listener.close();
      for (java.net.Socket client : clients) {
        client.close();
      }
    }
  }

  @Test
  void await_oneNodeOfFourAnswers_isTrueAndSaysNothing() throws Exception {
    Server gone = new Server("");
    gone.close();
    SignOfLife life = lifeOf(gone, new Server(""), new Server("no HTTP at all"), new Server(LIVE));

    assertThat(life.await()).isTrue();
    assertThat(log.toString(UTF_8)).isEmpty();
  }

  @Test
  void await_aProxyBeforeADeadNodeAndAStranger_waitsUntilANodeIsBack() throws Exception {
    Server proxy = new Server("HTTP/1.1 503 Service Unavailable\r\n\r\n");
    FutureTask<Boolean> alive = awaiting(lifeOf(proxy, new Server("no HTTP at all")));
    eventually(() -> proxy.clients.size() > 2 && log.size() > 0);
    assertThat(alive).isNotDone();

    proxy.answer = LIVE;

    assertThat(alive.get(PATIENCE_MS, TimeUnit.MILLISECONDS)).isTrue();
    assertThat(log.toString(UTF_8).lines())
        .satisfiesExactly(
            away -> assertThat(away).contains("the cache is away", "status 503", "not HTTP"),
            back -> assertThat(back).isEqualTo("fleetwarm: the cache is back"));
  }

  @Test
  void first_oneNodeAnswersAndTheOthersDoNot_isThatOne() throws Exception {
    Server near = new Server("HTTP/1.1 200 OK\r\n\r\n");
    SignOfLife life = lifeOf(new Server(""), near, new Server(""));

    assertThat(life.await()).isTrue();
    assertThat(life.first()).isEqualTo(near.address());
  }

  @Test
  void close_whileANodeIsSilent_endsTheWait() throws Exception {
    Server silent = new Server("");
    SignOfLife life = lifeOf(silent);
    FutureTask<Boolean> alive = awaiting(life);
    eventually(() -> !silent.clients.isEmpty());

    life.close();

    assertThat(alive.get(PATIENCE_MS, TimeUnit.MILLISECONDS)).isFalse();
  }

  private SignOfLife lifeOf(Server... servers) {
    return new SignOfLife(
        List.of(servers).stream().map(server -> closing(server).address()).toList(),
        new PrintStream(log, true, UTF_8));
  }

  private static FutureTask<Boolean> awaiting(SignOfLife life) {
    FutureTask<Boolean> alive = new FutureTask<>(life::await);
    Threads.start("await", alive);
    return alive;
  }
}
