package fleetwarm.lab.measure;

import fleetwarm.lab.services.Workspace;
import fleetwarm.lab.support.Scratch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * Follows the speed of the instances' cores, with a {@link GaugeWork} on each. On a shared machine
 * a core can lose half of its speed from one second to the next, while its neighbour is busy. The
 * gauge does not see other processes that take turns on the same core.
 */
public final class Gauge {
  private final List<ConcurrentSkipListMap<Long, Long>> costNsOfEachCore = new ArrayList<>();

  /** Returns once it has a first reading. Its processes end with the scratch folder. */
  public Gauge(Scratch scratch, Cores cores) throws IOException {
    for (int slot = 0; slot < cores.count(); slot++) {
      List<String> command = new ArrayList<>(cores.pin(slot));
      command.add(Workspace.stockJava());
      command.addAll(GaugeWork.JVM_OPTIONS);
      command.addAll(
          List.of("-cp", System.getProperty("java.class.path"), GaugeWork.class.getName()));
      var costs =
          scratch
              .start(new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT))
              .inputReader()
              .lines()
              .mapToLong(Long::parseLong)
              .iterator();
      var costNs = new ConcurrentSkipListMap<>(Map.of(Long.MIN_VALUE, costs.nextLong()));
      costNsOfEachCore.add(costNs);
      Load.inBackground(
          () -> costs.forEachRemaining((long cost) -> costNs.put(System.nanoTime(), cost)));
    }
  }

  /** Pieces of work a second, as a mean over this run. */
  public double speedDuring(Curve run) {
    return run.meanOverTime(this::speedAt);
  }

  /** The run as it would have gone on cores that kept this speed throughout. */
  public Curve correct(Curve run, double referenceSpeed) {
    return run.retimed(ns -> speedAt(ns) / referenceSpeed);
  }

  private double speedAt(long ns) {
    return costNsOfEachCore.stream()
        .mapToDouble(costNs -> 1e9 / costNs.floorEntry(ns).getValue())
        .average()
        .orElseThrow();
  }
}
