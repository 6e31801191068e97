package fleetwarm.sharing.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.Test;

class RequestCounterTest {
  private static final String OK = "HTTP/1.0 200 OK\r\n\r\n";
  private static final String PAGE =
      """
      # TYPE requests_total counter
      requests_total{status="200",uri="/orders/{id}",} 1.5e3
      requests_total{status="500",uri="/orders/{id}"} 7 1700000000
      requests_total{status="200",uri="/a \\"health\\" check"} 40
      requests_total_bytes 99999
      """;

  @Test
  void count_metric_sumsTheSamplesWithAllItsLabels() throws Exception {
    assertThat(count("#requests_total", OK + PAGE)).isEqualTo(1_547);
    assertThat(count("#requests_total{uri=\"/orders/{id}\",status=\"200\"}", OK + PAGE))
        .isEqualTo(1_500);
    assertThat(count("", OK + " 12\n")).isEqualTo(12);
  }

  @Test
  void count_blanksAndOddNumbers_areRead() throws Exception {
    String page = "m { a = \"1\", b=\"é\" }\t1.2345678E7\nm{b=\"é\"} NaN\nm{b=\"é\"} +20e-1\nm 5";
    assertThat(count("#m{b=\"é\"}", OK + page)).isEqualTo(12_345_680);
  }

  @Test
  void count_otherPageOrBadMetric_givesNoCount() {
    assertThatThrownBy(() -> count("#requests", OK + PAGE)).hasMessageContaining("no such metric");
    assertThatThrownBy(() -> count("", OK + "404 not found")).hasMessageContaining("a number");
    assertThatThrownBy(() -> count("", "HTTP/1.1 503 Busy\r\n\r\n7")).hasMessageContaining("503");
    assertThatThrownBy(() -> count("#requests{uri=/a}")).hasMessageContaining("after the #");
    assertThatThrownBy(() -> count("#requests{uri=\"/a")).hasMessageContaining("after the #");
    assertThatThrownBy(() -> count("/a\r\nX: y")).hasMessageContaining("control character");
    assertThatThrownBy(() -> new RequestCounter("https://127.0.0.1:1/"))
        .hasMessageContaining("http://");
  }

  @Test
  void count_chunksLengthOrRedirect_readsTheWholePage() throws Exception {
    String chunks = "HTTP/1.1 200\r\nTransfer-Encoding: chunked\r\n\r\n1\r\n4\r\n1\r\n2\r\n";
    assertThat(count("", chunks + "0\r\n\r\n")).isEqualTo(42);
    String moved = "HTTP/1.1 302 Found\r\nlocation: /metrics/\r\n\r\n";
    String head = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n";
    assertThat(count("", moved, head + "42")).isEqualTo(42);
    assertThatThrownBy(() -> count("", chunks)).hasMessageContaining("middle of an answer");
    assertThatThrownBy(() -> count("", head + "4")).hasMessageContaining("middle of an answer");
  }

  @Test
  void count_endlessLine_isNotKept() {
    assertThatThrownBy(() -> count("", OK + " ".repeat(70_000))).hasMessageContaining("64 KiB");
  }

  /** A server gives each of the answers to one request. */
  private static long count(String suffix, String... answers) throws IOException {
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"))) {
      new Thread(() -> serve(server, answers)).start();
      return new RequestCounter("http://127.0.0.1:" + server.getLocalPort() + suffix).count();
    }
  }

  private static void serve(ServerSocket server, String[] answers) {
    for (String answer : answers) {
      try (Socket caller = server.accept()) {
        var unused = caller.getInputStream().read(new byte[4096]);
        caller.getOutputStream().write(answer.getBytes(UTF_8));
      } catch (IOException testIsOver) {
        return;
      }
    }
  }
}
