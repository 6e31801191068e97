package fleetwarm.lab.bench;

import fleetwarm.lab.measure.Figures;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/** The figures of a benchmark: a column for each kind of start, with the medians of its runs. */
final class Table {
  private record Row(String name, int decimals, ToDoubleFunction<Timed> figure) {}

  private static final List<Row> ROWS =
      List.of(
          new Row("lost capacity (s)", 3, run -> run.start().lostSeconds()),
          new Row(
              "  by the earlier full speed",
              3,
              run -> run.outcome().curve().start(run.earlierFullSpeed()).lostSeconds()),
          new Row("time to full speed (s)", 2, run -> run.start().secondsToFullSpeed()),
          new Row("first answer (s)", 2, run -> run.outcome().curve().secondsToFirstAnswer()),
          new Row("steady speed (requests/s)", 0, run -> run.outcome().curve().steadySpeed()),
          new Row("  side by side (% of full)", 1, run -> 100 * run.shareOfFullSpeed()),
          statistic("compiled locally", "compiled_locally"),
          statistic("compile CPU (ms)", "compile_cpu_ms"),
          statistic("entries received", "entries_received"),
          statistic("  installed", "installed_from_cache"),
          statistic("  waiting", "waiting"),
          statistic("  rejected", "rejected"),
          statistic("invalidated", "invalidated"),
          statistic("validation CPU (ms)", "validation_cpu_ms"),
          statistic("claims in all", "claims_covered"),
          statistic("claims distinct", "claims_distinct"),
          statistic("pack bytes", "pack_bytes"),
          new Row("peak resident (MB)", 0, run -> run.outcome().peakResidentMb()),
          new Row("answers checked", 0, run -> (double) run.outcome().answersChecked()));

  private final Map<String, List<Timed>> columns = new LinkedHashMap<>();

  /** Takes the order of the columns. Those that get no runs are left out. */
  Table(String... order) {
    List.of(order).forEach(column -> columns.put(column, new ArrayList<>()));
  }

  void add(String column, Timed run) {
    columns.computeIfAbsent(column, name -> new ArrayList<>()).add(run);
  }

  double medianLostSeconds(String column) {
    return median(column, run -> run.start().lostSeconds());
  }

  void print(PrintStream out) {
    columns.values().removeIf(List::isEmpty);
    out.printf("%n%-30s", "");
    columns.keySet().forEach(column -> out.printf("%14s", column));
    out.printf("%n%-30s", "runs (medians below)");
    columns.values().forEach(runs -> out.printf("%14d", runs.size()));
    for (Row row : ROWS) {
      out.printf("%n%-30s", row.name());
      for (String column : columns.keySet()) {
        out.printf("%14s", Figures.format(median(column, row.figure()), row.decimals()));
      }
    }
    out.printf("%n%n");
  }

  private double median(String column, ToDoubleFunction<Timed> figure) {
    return Figures.median(columns.getOrDefault(column, List.of()).stream().mapToDouble(figure));
  }

  private static Row statistic(String name, String key) {
    return new Row(name, 0, run -> run.outcome().statistic(key));
  }
}
