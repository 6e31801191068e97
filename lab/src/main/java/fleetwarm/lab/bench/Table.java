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
  private final List<Row> rows;
  private final Map<String, List<Timed>> columns = new LinkedHashMap<>();

  /** Takes the order of the columns. Those that get no runs are left out. */
  Table(List<Row> rows, String... order) {
    this.rows = rows;
    List.of(order).forEach(column -> columns.put(column, new ArrayList<>()));
  }

  /** Also prints its main figures. */
  void add(String column, Timed run) {
    columns.computeIfAbsent(column, name -> new ArrayList<>()).add(run);
    System.out.printf(
        "%s: lost %s s, full speed after %s s, then %s requests/s%n",
        column,
        Figures.format(run.start().lostSeconds(), 3),
        Figures.format(run.start().secondsToFullSpeed(), 2),
        Figures.format(run.outcome().curve().steadySpeed(), 0));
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
    for (Row row : rows) {
      out.printf("%n%-30s", row.name());
      for (String column : columns.keySet()) {
        out.printf("%14s", Figures.format(median(column, row.figure()), row.decimals()));
      }
    }
    out.printf("%n%n");
  }

  double median(String column, ToDoubleFunction<Timed> figure) {
    return Figures.median(columns.getOrDefault(column, List.of()).stream().mapToDouble(figure));
  }
}
