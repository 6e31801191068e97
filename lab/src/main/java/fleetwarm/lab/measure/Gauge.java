package fleetwarm.lab.measure;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.lab.services.Workspace;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;

/**
 * Follows the speed of the instances' cores, with a {@link GaugeWork} on each. On a shared machine
 * a core can lose half of its speed from one second to the next, while its neighbour is busy.
 */
public final class Gauge {
  /**
   * A service slows down by this power of the gauge's slowdown: journal/timing-the-stock-jvm.md.
   */
  private static final double SENSITIVITY = 1.4;

  private static final long HALF_WINDOW_NS = 150_000_000;

  private final List<NavigableMap<Long, Double>> speedsOfEachCore = new ArrayList<>();
  private final Path usualSpeedFile;

  /** Returns once it has a first reading. Its processes end with the scratch folder. */
  public Gauge(Workspace workspace, Cores cores) throws IOException {
    usualSpeedFile = workspace.place("core-speed-" + scale(), List.of());
    List<Process> processes = new ArrayList<>();
    for (int slot = 0; slot < cores.count(); slot++) {
      List<String> command = new ArrayList<>(cores.pin(slot));
      command.add(Workspace.stockJava());
      command.addAll(GaugeWork.JVM_OPTIONS);
      command.addAll(
          List.of("-cp", System.getProperty("java.class.path"), GaugeWork.class.getName()));
      processes.add(
          workspace
              .scratch()
              .start(new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT)));
    }
    for (Process process : processes) {
      var costsNs = process.inputReader().lines().mapToLong(Long::parseLong).iterator();
      var speeds = new ConcurrentSkipListMap<>(Map.of(Long.MIN_VALUE, 1e9 / costsNs.nextLong()));
      speedsOfEachCore.add(speeds);
      Load.inBackground(
          () -> costsNs.forEachRemaining((long cost) -> speeds.put(System.nanoTime(), 1e9 / cost)));
    }
  }

  private Gauge(Gauge whole, List<Integer> slots) {
    usualSpeedFile = whole.usualSpeedFile;
    slots.forEach(slot -> speedsOfEachCore.add(whole.speedsOfEachCore.get(slot)));
  }

  /** Of a gauge on {@code all}, the readings for some of those cores. */
  public Gauge narrowed(Cores all, Cores some) {
    return some.numbers().isEmpty()
        ? this
        : new Gauge(this, some.numbers().stream().map(all.numbers()::indexOf).toList());
  }

  /** Corrected figures can be compared only if this is equal: the processor and the gauge are. */
  public static String scale() {
    String processor =
        Usage.read(Path.of("/proc/cpuinfo"))
            .lines()
            .filter(line -> line.startsWith("model"))
            .distinct()
            .collect(Collectors.joining());
    return Workspace.digest(List.of((processor + Runtime.version() + SENSITIVITY).getBytes(UTF_8)));
  }

  /** How much work the cores do at one moment, as a share of what they usually do. */
  interface Pace {
    /** Each core counts by its weight. */
    double at(long ns, double[] weights);
  }

  /** The usual speed is the mean during the first run that the workspace has seen. */
  Pace pace(long runFromNs, long runToNs) throws IOException, InterruptedException {
    Workspace.keep(
        usualSpeedFile,
        draft ->
            Files.writeString(
                draft,
                ""
                    + speedsOfEachCore.stream()
                        .mapToDouble(speeds -> mean(speeds, runFromNs, runToNs))
                        .average()
                        .orElseThrow()));
    double usual = Double.parseDouble(Files.readString(usualSpeedFile));
    return (ns, weights) -> {
      double sum = 0;
      for (int core = 0; core < weights.length; core++) {
        sum +=
            weights[core]
                * mean(speedsOfEachCore.get(core), ns - HALF_WINDOW_NS, ns + HALF_WINDOW_NS);
      }
      return Math.pow(sum / Arrays.stream(weights).sum() / usual, SENSITIVITY);
    };
  }

  private static double mean(NavigableMap<Long, Double> speeds, long fromNs, long toNs) {
    return speeds.subMap(fromNs, toNs).values().stream()
        .mapToDouble(Double::doubleValue)
        .average()
        .orElseGet(() -> speeds.floorEntry(toNs).getValue());
  }
}
