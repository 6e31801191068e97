package fleetwarm.sharing.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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

  private static double count(String fragment, String page) throws Exception {
    return new RequestCounter(URL + fragment).countIn(page);
  }
}
