package fleetwarm.app.serve;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Map;
import java.util.Set;

/** Times requests, and writes them and the instance's statistics in Prometheus's text format. */
final class Metrics {
  private static final String PREFIX = "fleetwarm_instance_";
  private static final String REFUSAL = "rejected_";

  /** All other statistics only grow. */
  private static final Set<String> GAUGES =
      Set.of(
          "waiting",
          "publishes_queued",
          "entries_held_bytes",
          "crowd",
          "compiles_queued",
          "cache_reachable",
          "cache_full",
          "cache_minority",
          "pack_bytes",
          "pack_fetch_ms");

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
    StringBuilder text = new StringBuilder();
    if (!buildName.isEmpty()) {
      String quoted = buildName.replace("\\", "\\\\").replace("\"", "\\\"");
      writeFamily(text, PREFIX + "build_info", "gauge", "The build's --name.");
      text.append(PREFIX + "build_info{name=\"" + quoted + "\"} 1\n");
    }
    for (Map.Entry<String, ? extends Number> statistic : statistics.entrySet()) {
      if (!statistic.getKey().startsWith(REFUSAL)) {
        writeStatistic(text, statistic.getKey(), statistic.getValue());
      }
    }
    writeRefusals(text, statistics);
    writeDurations(text, PREFIX + "request_seconds");
    String type = "Content-Type: text/plain; version=0.0.4; charset=utf-8\r\n";
    return new Response(Response.OK, type, text.toString().getBytes(UTF_8));
  }

  private static void writeStatistic(StringBuilder text, String key, Number value) {
    boolean gauge = GAUGES.contains(key);
    boolean millis = key.endsWith("_ms");
    String stem = millis ? key.substring(0, key.length() - 2) + "seconds" : key;
    String name = PREFIX + stem + (gauge ? "" : "_total");
    writeFamily(text, name, gauge ? "gauge" : "counter", "The statistic " + key + " of --stats.");
    text.append(name + " " + (millis ? Double.toString(value.doubleValue() / 1e3) : value) + "\n");
  }

  /** The statistics {@code rejected_REASON} become one family, with the reason as a label. */
  private static void writeRefusals(StringBuilder text, Map<String, ? extends Number> statistics) {
    String name = PREFIX + "refusals_total";
    writeFamily(text, name, "counter", "Cached entries that were rejected, by the reason.");
    for (Map.Entry<String, ? extends Number> statistic : statistics.entrySet()) {
      if (statistic.getKey().startsWith(REFUSAL)) {
        String reason = statistic.getKey().substring(REFUSAL.length());
        text.append(name + "{reason=\"" + reason + "\"} " + statistic.getValue() + "\n");
      }
    }
  }

  private static void writeFamily(StringBuilder text, String name, String type, String help) {
    text.append("# HELP " + name + " " + help + "\n# TYPE " + name + " " + type + "\n");
  }

  private void writeDurations(StringBuilder text, String name) {
    writeFamily(text, name, "histogram", "Time spent answering POST /handle.");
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
