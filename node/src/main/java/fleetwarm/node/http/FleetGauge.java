package fleetwarm.node.http;

import fleetwarm.node.serve.Gauges;
import fleetwarm.protocol.Census;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.Scope;
import io.prometheus.metrics.core.metrics.Gauge;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Counts a node's followers by their service, and by whether they are warm or why not. */
final class FleetGauge {
  /** Instances choose the words, and must not fill Prometheus with series. */
  private static final int MOST_STATES = 12;

  private FleetGauge() {}

  static void set(Gauge gauge, Gauges gauges, List<NodeStatus.Build> builds) {
    Map<String, String> services = new HashMap<>();
    gauges.services().forEach((build, service) -> services.put(keyOf(build), service));
    for (NodeStatus.Build build : builds) {
      if (!Gauges.serviceOf(build).isEmpty()) {
        services.put(keyOf(build.fingerprint()), Gauges.serviceOf(build));
      }
    }
    Map<String, Set<String>> shown = new HashMap<>();
    gauge.clear();
    for (Census.Group group : largestFirst(gauges.followers())) {
      String service = services.getOrDefault(keyOf(group.fingerprint()), "unknown");
      Set<String> states =
          shown.computeIfAbsent(service, first -> new HashSet<>(Set.of(Census.WARM)));
      String state = stateOf(group);
      if (states.size() < MOST_STATES) {
        states.add(state);
      }
      gauge.labelValues(service, states.contains(state) ? state : "other").inc(group.instances());
    }
  }

  private static List<Census.Group> largestFirst(List<Census.Group> groups) {
    return groups.stream()
        .sorted(Comparator.comparingInt(Census.Group::instances).reversed())
        .toList();
  }

  /** A build that has nothing stored yet is known by the other builds of its key. */
  private static String keyOf(Hash fingerprint) {
    String owner = Scope.ownerOf(fingerprint);
    return owner.isEmpty() ? fingerprint.toString() : owner;
  }

  /** The details after a semicolon are for those who have a key. */
  private static String stateOf(Census.Group group) {
    return group.state().isEmpty() ? "not reported" : group.state().replaceFirst(";.*", "");
  }
}
