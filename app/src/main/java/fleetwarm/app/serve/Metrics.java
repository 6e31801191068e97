package fleetwarm.app.serve;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.sharing.cli.MetricsText;
import java.util.Map;

/** Times requests, and writes them and the instance's statistics in Prometheus's text format. */
final class Metrics {
  private static final long[] BOUNDS_US = {
    25, 100, 250, 1000, 2500, 10_000, 25_000, 100_000, 250_000, 1_000_000
  };

  /** Requests by the first bound that they kept to. The last holds the rest. */
  private final long[] buckets = new long[BOUNDS_US.length + 1];

  private long totalNs;

  void record(long durationNs) {
    int bucket = 0;
    while (bucket < BOUNDS_US.length && durationNs > BOUNDS_US[bucket] * 1000) {
      bucket++;
    }
    buckets[bucket]++;
    totalNs += durationNs;
  }

  Response report(Map<String, ? extends Number> statistics, String buildName) {
    StringBuilder text = MetricsText.of(statistics, buildName);
    writeDurations(text, MetricsText.PREFIX + "request_seconds");
    return new Response(Response.OK, MetricsText.CONTENT_TYPE, text.toString().getBytes(UTF_8));
  }

  private void writeDurations(StringBuilder text, String name) {
    MetricsText.writeFamily(text, name, "histogram", "Time spent answering POST /handle.");
    long count = 0;
    for (int i = 0; i < buckets.length; i++) {
      count += buckets[i];
      String bound = i < BOUNDS_US.length ? Double.toString(BOUNDS_US[i] / 1e6) : "+Inf";
      text.append(name + "_bucket{le=\"" + bound + "\"} " + count + "\n");
    }
    text.append(name + "_sum " + totalNs / 1e9 + "\n");
    text.append(name + "_count " + count + "\n");
  }
}
