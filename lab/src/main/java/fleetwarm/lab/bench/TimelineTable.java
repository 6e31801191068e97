package fleetwarm.lab.bench;

import static fleetwarm.lab.measure.Figures.format;

import fleetwarm.lab.measure.Figures;
import fleetwarm.lab.measure.Threads;
import java.io.PrintStream;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** Prints where the time of a warm-up went, in ever longer periods, as the mean of some runs. */
final class TimelineTable {
  private static final String CELL = "%11s";

  private TimelineTable() {}

  static void print(String name, List<Judged> runs, PrintStream out) {
    double shortest =
        runs.stream().mapToDouble(it -> it.run().curve().lengthSeconds()).min().orElse(0);
    double end =
        Math.min(shortest, 2 * Figures.median(runs.stream().mapToDouble(Judged::warmUpSeconds)));
    out.printf("%n%s: CPU-seconds by thread%n%16s" + CELL, name, "seconds", "% of full");
    List.of(Threads.values()).forEach(kind -> out.printf(CELL, kind));
    for (double from = 0; from < end; from = after(from)) {
      print(runs, from, Math.min(shortest, after(from)), out);
    }
    out.println();
  }

  private static void print(List<Judged> runs, double from, double to, PrintStream out) {
    out.printf("%n%16s", format(from, 1) + " to " + format(to, 1));
    out.printf(
        CELL, mean(runs, 0, it -> 100 * it.run().curve().speedBetween(from, to) / it.fullSpeed()));
    for (Threads kind : Threads.values()) {
      out.printf(CELL, mean(runs, 2, it -> it.run().timeline().cpuSeconds(kind, from, to)));
    }
  }

  /** 0.5, 1, 1.5, 2, 3, 4, 6, 8, 12 and so on. */
  private static double after(double seconds) {
    return seconds + Math.max(0.5, Integer.highestOneBit((int) seconds) / 2.0);
  }

  private static String mean(List<Judged> runs, int decimals, ToDoubleFunction<Judged> figure) {
    return format(runs.stream().mapToDouble(figure).average().orElseThrow(), decimals);
  }
}
