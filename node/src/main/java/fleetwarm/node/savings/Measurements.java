package fleetwarm.node.savings;

import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Measurement;
import fleetwarm.protocol.Savings;
import fleetwarm.protocol.Scope;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** Each running instance's latest measurement. One counts until two more should have come. */
public final class Measurements {
  private static final int BYTES_EACH = 300;
  private static final int PARTS_OF_THE_HEAP = 8;
  private static final long SLACK_MS = 30_000;

  private record Instance(Hash build, long id) {}

  private record Kept(Hash build, Report report) {
    long untilMs() {
      return report.heardAtMs() + 2 * Measurement.gapMsAt(report.measurement().ageMs()) + SLACK_MS;
    }
  }

  private final Map<String, Map<Instance, Kept>> byOwner = new ConcurrentHashMap<>();
  private final long most;

  /**
   * It takes an eighth of this heap at most. A service's new instances are turned away once it has
   * as much as is still free, so that none can crowd out another.
   */
  public Measurements(long heapBytes) {
    most = heapBytes / PARTS_OF_THE_HEAP / BYTES_EACH;
  }

  public void add(Hash build, Measurement measurement, long nowMs) {
    Instance instance = new Instance(build, measurement.id());
    Map<Instance, Kept> latest =
        byOwner.computeIfAbsent(Scope.ownerOf(build), owner -> new ConcurrentHashMap<>());
    if (latest.containsKey(instance) || latest.size() < free()) {
      latest.put(instance, new Kept(build, new Report(measurement, nowMs)));
    }
  }

  private long free() {
    return most - byOwner.values().stream().mapToLong(Map::size).sum();
  }

  public void forgetOld(long nowMs) {
    byOwner.values().forEach(latest -> latest.values().removeIf(kept -> kept.untilMs() < nowMs));
  }

  public Savings savings(Scope scope) {
    return new Savings(
        byBuild(scope).entrySet().stream()
            .map(build -> new Balance(build.getValue()).of(build.getKey()))
            .toList());
  }

  private Map<Hash, List<Report>> byBuild(Scope scope) {
    return byOwner.values().stream()
        .flatMap(latest -> latest.values().stream())
        .filter(kept -> scope.admits(kept.build()))
        .collect(
            Collectors.groupingBy(
                Kept::build, Collectors.mapping(Kept::report, Collectors.toList())));
  }
}
