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
  private static final String URL = "http://127.0.0.1:1/metrics";
  private static final String PAGE =
      """
      # TYPE requests_total counter
      requests_total{status="200",uri="/orders/{id}",} 1.5e3
      requests_total{status="500",uri="/orders/{id}"} 7 1700000000
      requests_total{status="200",uri="/a \\"health\\" check"} 40
      requests_total_bytes 99999
      """;

  @Test
  void countIn_metric_sumsTheSamplesWithAllItsLabels() throws Exception {
    assertThat(count("#requests_total", PAGE)).isEqualTo(1_547);
    assertThat(count("#requests_total{uri=\"/orders/{id}\",status=\"200\"}", PAGE))
        .isEqualTo(1_500);
    assertThat(count("", " 12\n")).isEqualTo(12);
  }

  @Test
  void countIn_otherPageOrBadMetric_givesNoCount() {
    assertThatThrownBy(() -> count("#requests", PAGE)).hasMessageContaining("no such metric");
    assertThatThrownBy(() -> count("", "404 not found")).isInstanceOf(NumberFormatException.class);
    assertThatThrownBy(() -> count("#requests{uri=/a}", PAGE)).hasMessageContaining("after the #");
  }

  @Test
  void main_inputEndsAmidAnEndlessPage_ends() throws Exception {
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"))) {
      server.setSoTimeout(120_000);
      Process child =
          new ProcessBuilder(
                  System.getProperty("java.home") + "/bin/java",
                  "-cp",
                  System.getProperty("java.class.path"),
                  RequestCounter.class.getName(),
                  "http://127.0.0.1:" + server.getLocalPort())
              .start();
      try (Socket page = server.accept()) {
        page.getOutputStream().write("HTTP/1.0 200 OK\r\n\r\n".getBytes(UTF_8));
        child.getOutputStream().close();
        assertThatThrownBy(() -> trickle(page)).isInstanceOf(IOException.class);
        assertThat(child.waitFor()).isEqualTo(1);
      } finally {
        child.destroyForcibly();
      }
    }
  }

  /** For a minute, or until nobody reads. */
  private static void trickle(Socket page) throws Exception {
    for (int i = 0; i < 3_000; i++) {
      page.getOutputStream().write(' ');
      Thread.sleep(20);
    }
  }

  private static double count(String fragment, String page) throws Exception {
    return new RequestCounter(URL + fragment).countIn(page);
  }
}
