package fleetwarm.app.serve;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.app.requests.Handler;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReadinessTest implements Handler {
  private static final String LAST = " HTTP/1.1\r\nConnection: close\r\n\r\n";

  @Test
  void ready_whileNoPackComes_isAnsweredAfterAShortWaitWithWhatIsBehindIt() throws Exception {
    Server server =
        new Server(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            new PrintStream(OutputStream.nullOutputStream()));
    FutureTask<Void> running =
        new FutureTask<>(
            () -> {
              server.run(this);
              return null;
            });
    try (Socket probe = send(server, "GET /ready HTTP/1.1\r\n\r\nPOST /handle" + LAST)) {
      long startNs = System.nanoTime();
      new Thread(running).start();

      int first = probe.getInputStream().read();
      long waitedMs = (System.nanoTime() - startNs) / 1_000_000;

      assertThat(waitedMs).isGreaterThanOrEqualTo(150);
      assertThat((char) first + new String(probe.getInputStream().readAllBytes(), ISO_8859_1))
          .matches("(?s)HTTP/1.1 200.*ok\nHTTP/1.1 200.*handled");
    }
    server.stop();
    running.get();
  }

  @Test
  void holdsBack_nothingButTheProbe_andOnlyUntilReady() {
    Endpoints endpoints = new Endpoints(this, System.err);
    Request probe = new Request("GET", "/ready", new byte[0], true);

    assertThat(endpoints.holdsBack(new Request("POST", "/handle", new byte[0], true))).isFalse();
    assertThat(endpoints.holdsBack(probe)).isTrue();
    endpoints.becomeReady();
    assertThat(endpoints.holdsBack(probe)).isFalse();
  }

  private static Socket send(Server server, String text) throws IOException {
    Socket socket = new Socket(server.address().getAddress(), server.address().getPort());
    socket.getOutputStream().write(text.getBytes(ISO_8859_1));
    return socket;
  }

  @Override
  public boolean awaitsPack() {
    return true;
  }

  @Override
  public String handle(String request) {
    return "handled";
  }

  @Override
  public boolean work() {
    return false;
  }

  @Override
  public Map<String, Number> statistics() {
    return Map.of();
  }

  @Override
  public byte[] explain(byte[] sealedQuestion) throws Refusal {
    throw new Refusal("no key");
  }
}
