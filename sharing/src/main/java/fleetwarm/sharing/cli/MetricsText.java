package fleetwarm.sharing.cli;

import java.util.Map;
import java.util.Set;

/** Writes an instance's statistics in Prometheus's text format. */
public final class MetricsText {
  public static final String PREFIX = "fleetwarm_instance_";
  public static final String CONTENT_TYPE =
      "Content-Type: text/plain; version=0.0.4; charset=utf-8\r\n";

  private static final String REFUSAL = "rejected_";

  /** All other statistics only grow. */
  private static final Set<String> GAUGES =
      Set.of(
          "waiting",
          "warm",
          "seeder",
          "weight_percent",
          "running_shared",
          "running_local",
          "control",
          "revoked",
          "other_release",
          "publishes_queued",
          "publishes_spooled",
          "entries_held_bytes",
          "crowd",
          "compiles_queued",
          "cache_reachable",
          "cache_full",
          "cache_minority",
          "pack_bytes",
          "pack_partial",
          "pack_fetch_ms");

  private MetricsText() {}

  /** The name may be empty. */
  public static StringBuilder of(Map<String, ? extends Number> statistics, String buildName) {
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
    return text;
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

  public static void writeFamily(StringBuilder text, String name, String type, String help) {
    text.append("# HELP " + name + " " + help + "\n# TYPE " + name + " " + type + "\n");
  }
}
