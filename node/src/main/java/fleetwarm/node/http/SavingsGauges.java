package fleetwarm.node.http;

import fleetwarm.node.serve.Gauges;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.Repair;
import fleetwarm.protocol.Savings;
import io.prometheus.metrics.core.metrics.Gauge;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Shows what shared code saves each build. One whose figures are unknown has only its counts. */
final class SavingsGauges {
  /** Registers a gauge. */
  interface Maker {
    Gauge gauge(String name, String help, String... labels);
  }

  private static final String UNKNOWN = "unknown";

  private final Gauge instances;
  private final Gauge slow;
  private final Gauge speed;
  private final Gauge start;
  private final Gauge parts;
  private final Gauge net;
  private final Gauge repair;

  SavingsGauges(Maker maker) {
    instances = make(maker, "measured_instances", "Instances that report their speed.", "group");
    speed = make(maker, "speed_ratio", "Warm instances' speed, of the controls'.", "bound");
    start = make(maker, "start_saved_seconds", "CPU time that a warm start saves.", "bound");
    parts = make(maker, "saved_cores", "The parts of net_saved_cores.", "part");
    net = make(maker, "net_saved_cores", "Cores that shared code saves in all.", "bound");
    repair = make(maker, "repair", "1 for the stage that its repair is in.", "stage");
    slow = maker.gauge("build_slow", "1 if it is surely slower than plain.", "service", "build");
  }

  private static Gauge make(Maker maker, String name, String help, String label) {
    return maker.gauge("build_" + name, help, "service", "build", label);
  }

  void set(Savings savings, List<NodeStatus.Build> builds) {
    List.of(instances, slow, speed, start, parts, net, repair).forEach(Gauge::clear);
    Map<Hash, String> services = new HashMap<>();
    for (NodeStatus.Build build : builds) {
      String service = Gauges.serviceOf(build).isEmpty() ? UNKNOWN : Gauges.serviceOf(build);
      services.put(build.fingerprint(), service);
      Repair.Stage stage = build.notes().repair().stage();
      if (stage != Repair.Stage.NONE) {
        repair.labelValues(service, labelOf(build.fingerprint()), stage.label()).set(1);
      }
    }
    for (Savings.Build build : savings.builds()) {
      set(build, services.getOrDefault(build.fingerprint(), UNKNOWN), labelOf(build.fingerprint()));
    }
  }

  private static String labelOf(Hash build) {
    return "%.16s".formatted(build);
  }

  private void set(Savings.Build counts, String service, String build) {
    instances.labelValues(service, build, "warm").set(counts.warm());
    instances.labelValues(service, build, "handing_over").set(counts.handingOver());
    instances.labelValues(service, build, "control").set(counts.controls());
    instances.labelValues(service, build, "seeder").set(counts.seeders());
    Savings.Figures figures = counts.figures();
    if (figures != null) {
      slow.labelValues(service, build).set(figures.isSlow() ? 1 : 0);
      set(speed, service, build, figures.speed());
      set(start, service, build, figures.startSeconds());
      set(net, service, build, figures.netCores());
      parts.labelValues(service, build, "starts").set(figures.startCores());
      parts.labelValues(service, build, "speed").set(figures.steadyCores());
      parts.labelValues(service, build, "seeders").set(-figures.seederCores());
      parts.labelValues(service, build, "controls").set(-figures.controlCores());
    }
  }

  private static void set(Gauge gauge, String service, String build, Savings.Estimate estimate) {
    gauge.labelValues(service, build, "estimate").set(estimate.value());
    gauge.labelValues(service, build, "low").set(estimate.low());
    gauge.labelValues(service, build, "high").set(estimate.high());
  }
}
