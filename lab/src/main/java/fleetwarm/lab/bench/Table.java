package fleetwarm.lab.bench;

import static fleetwarm.lab.measure.Figures.format;

import java.io.PrintStream;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** Prints the medians of a benchmark, and how each kind of start compares with the first. */
record Table(List<Column> columns) {
  private static final String NAME = "%n%-32s";
  private static final String CELL = "%14s";

  void print(PrintStream out) {
    out.printf(NAME, "");
    columns.forEach(column -> out.printf(CELL, column.name()));
    out.printf(NAME, "runs (medians below)");
    columns.forEach(column -> out.printf(CELL, column.runs().size()));
    for (Row row : Row.all()) {
      if (columns.stream().anyMatch(column -> !Double.isNaN(column.median(row)))) {
        out.printf(NAME, row.name());
        columns.forEach(column -> out.printf(CELL, format(column.median(row), row.decimals())));
      }
    }
    out.printf("%n%n");
    for (Column column : columns) {
      if (!Double.isNaN(column.median(Row.LOST))) {
        out.printf(
            "%s, seconds lost in each start: %s%n  by its own speed: %s%n",
            column.name(), each(column, Row.LOST), each(column, Row.LOST_BY_OWN_SPEED));
      }
    }
    columns.stream().skip(1).forEach(column -> compare(column, columns.get(0), out));
    for (Column aot :
        columns.stream().filter(column -> column.name().startsWith(Entrant.AOT)).toList()) {
      columns.stream()
          .filter(column -> column.name().equals(Entrant.WARM_AOT))
          .forEach(warm -> compare(warm, aot, out));
    }
  }

  private static void compare(Column column, Column base, PrintStream out) {
    out.printf(
        "%s, in %% of %s: lost %s (%s times less), C2's CPU %s, resident %s; %s MB more live heap%n",
        column.name(),
        base.name(),
        percent(column, base, Row.LOST),
        format(base.median(Row.LOST) / column.median(Row.LOST), 1),
        percent(column, base, Row.C2),
        percent(column, base, Row.RESIDENT),
        format(column.median(Row.LIVE_HEAP) - base.median(Row.LIVE_HEAP), 1));
  }

  private static String percent(Column column, Column base, Row row) {
    return format(100 * column.median(row) / base.median(row), 1);
  }

  /** All figures, then their mean and its standard error. */
  private static String each(Column column, Row row) {
    double[] all = column.figures(row).sorted().toArray();
    double mean = Arrays.stream(all).average().orElseThrow();
    double squares = Arrays.stream(all).map(figure -> Math.pow(figure - mean, 2)).sum();
    return Arrays.stream(all)
            .mapToObj(figure -> format(figure, 2) + " ")
            .collect(Collectors.joining())
        + "(mean %s +- %s)"
            .formatted(
                format(mean, 2), format(Math.sqrt(squares / all.length / (all.length - 1)), 2));
  }
}
