package fleetwarm.lab.herd;

import fleetwarm.client.Address;
import fleetwarm.lab.net.HttpCaller;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What some nodes' metrics say of the steps between a publish and its followers, summed. */
final class NodeSteps {
  private static final String ROW = "%-20s%9s%10s%9s%9s%n";
  private static final Pattern SAMPLE =
      Pattern.compile(
          "fleetwarm_node_step_seconds_(\\w+)\\{step=\"(\\w+)\"(?:,le=\"(.+)\")?} (\\S+)");

  /** For each step its buckets by their bounds, in order, and then "count" and "sum". */
  private final Map<String, Map<String, Double>> steps = new LinkedHashMap<>();

  private final List<Address> nodes;

  /** Counts from now on. */
  NodeSteps(List<Address> nodes) {
    this.nodes = nodes;
    read(-1);
  }

  private void read(int sign) {
    for (Address node : nodes) {
      Matcher sample =
          SAMPLE.matcher(HttpCaller.askOnce(node.toString(), "GET", "/metrics", "").join().body());
      while (sample.find()) {
        steps
            .computeIfAbsent(sample.group(2), first -> new LinkedHashMap<>())
            .merge(
                sample.group(sample.group(3) == null ? 1 : 3),
                sign * Double.parseDouble(sample.group(4)),
                Double::sum);
      }
    }
  }

  /** Call it once, before the others. */
  NodeSteps end() {
    read(1);
    return this;
  }

  long count(String step) {
    return steps.getOrDefault(step, Map.of()).getOrDefault("count", 0.0).longValue();
  }

  void print() {
    System.out.printf(ROW, "in the nodes", "count", "mean (s)", "p99 <=", "max <=");
    steps.forEach(
        (step, samples) -> {
          long count = count(step);
          String mean = "%.3f".formatted(samples.getOrDefault("sum", 0.0) / Math.max(1, count));
          System.out.printf(
              ROW, step, count, mean, bound(samples, 0.99 * count), bound(samples, (double) count));
        });
  }

  private static String bound(Map<String, Double> samples, double count) {
    return samples.entrySet().stream()
        .filter(bucket -> bucket.getValue() >= count)
        .findFirst()
        .orElseThrow()
        .getKey();
  }
}
