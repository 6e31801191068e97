package fleetwarm.lab.bench;

import static fleetwarm.lab.measure.Figures.format;

import fleetwarm.lab.measure.Cores;
import fleetwarm.lab.measure.Figures;
import fleetwarm.lab.measure.Instance;
import fleetwarm.lab.measure.Outcome;
import fleetwarm.lab.measure.Timetable;
import fleetwarm.lab.support.Background;
import fleetwarm.lab.support.LabException;
import fleetwarm.lab.support.Scratch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * Times what the callers of young instances wait, at a fixed rate. Nothing is corrected for drift.
 */
final class Latencies {
  private static final String ROW = "%-28s%14s%12s%12s%12s%12s%n";

  @Option(
      names = "--latency",
      description =
          "Instead, time the requests of the first minutes at a fixed rate. HTTP needs wrk.")
  boolean wanted;

  @Option(names = "--latency-seconds", description = "For so long, from when the service listens.")
  double seconds = 120;

  @Option(
      names = "--rate",
      description = "At so many requests a second (default: half of the full speed that was kept).")
  @Nullable Double rate;

  Timetable timetable(Entrant plain, Scratch scratch) throws IOException {
    double fullSpeed =
        Column.read(plain.name(), plain.records())
            .figures(Row.STEADY_SPEED)
            .average()
            .orElse(Double.NaN);
    double chosen = rate != null ? rate : fullSpeed / 2;
    if (!(chosen * seconds >= 100)) {
      throw new LabException(
          "--latency needs 100 requests or more: give a --rate, or time this case without --latency first");
    }
    return new Timetable(scratch, chosen, seconds);
  }

  /** Each lane starts each entrant once. */
  static void run(List<Entrant> entrants, List<Cores> lanes, Timetable timetable)
      throws IOException, InterruptedException {
    System.out.printf(
        "%s requests/s for %s s%n",
        format(timetable.requestsASecond(), 0), format(timetable.seconds(), 0));
    System.out.printf(ROW, "milliseconds", "first answer", "p50", "p99", "p99.9", "max");
    for (Entrant entrant : entrants) {
      List<double[]> runs = new ArrayList<>();
      for (var run :
          lanes.stream()
              .map(lane -> new Background<>("lane", () -> time(entrant, lane)))
              .toList()) {
        runs.add(run.await());
      }
      if (runs.size() > 1) {
        print(
            entrant.name() + ", all starts",
            Double.NaN,
            runs.stream().flatMapToDouble(Arrays::stream).toArray());
      }
    }
  }

  private static double[] time(Entrant entrant, Cores lane)
      throws IOException, InterruptedException {
    Instance instance = entrant.launch().on(lane);
    double[] latenciesMs = instance.awaitLatenciesMs();
    Outcome outcome = instance.finish().orThrow();
    print(
        entrant.name() + " on " + lane.numbers(),
        1e3 * outcome.curve().secondsToFirstAnswer(),
        latenciesMs);
    return latenciesMs;
  }

  private static synchronized void print(String name, double firstAnswerMs, double[] latenciesMs) {
    List<String> cells = new ArrayList<>(List.of(name, format(firstAnswerMs, 0)));
    for (double share : new double[] {0.5, 0.99, 0.999, 1}) {
      cells.add(format(Figures.percentile(Arrays.stream(latenciesMs), share), 1));
    }
    System.out.printf(ROW, cells.toArray());
  }
}
