package fleetwarm.lab.bench;

import static fleetwarm.lab.measure.Figures.format;
import static java.util.Objects.requireNonNull;

import fleetwarm.lab.measure.Outcome;
import java.io.IOException;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;

/** The runs of a benchmark, which any lane may add to, and the report on them. */
final class Standings {
  private final Entrant cacheFree;
  private final BenchOptions options;
  private final Map<Entrant, List<Timed>> runs = new LinkedHashMap<>();

  Standings(Entrant cacheFree, List<Entrant> others, BenchOptions options) {
    this.cacheFree = cacheFree;
    this.options = options;
    runs.put(cacheFree, new ArrayList<>());
    others.forEach(entrant -> runs.put(entrant, new ArrayList<>()));
  }

  synchronized void add(Entrant entrant, Timed run) {
    requireNonNull(runs.get(entrant)).add(run);
  }

  boolean hasKeptFullSpeed() throws IOException {
    return !kept(cacheFree).runs().isEmpty();
  }

  /** Also keeps the figures of starts without fleetwarm. Returns the columns that it printed. */
  synchronized List<Column> report(PrintStream out) throws IOException {
    List<Column> columns = new ArrayList<>();
    for (Entrant entrant : runs.keySet()) {
      List<Judged> judged = judge(entrant);
      boolean isTimed = !judged.isEmpty() && !(options.steady && entrant.equals(cacheFree));
      if (isTimed) {
        show(entrant, judged, out);
      }
      Column column = Column.of(entrant.name(), judged, isTimed ? Row.all() : Row.ofSteadyState());
      if (judged.stream()
          .anyMatch(it -> it.run().outcome().curve().lengthSeconds() >= options.mostSeconds)) {
        out.printf(
            "%n%s still compiled at --most-seconds, so its speed is too low.%n", entrant.name());
      } else if (isTimed && entrant.records() != null) {
        column.appendTo(entrant.records());
      }
      columns.add(judged.isEmpty() ? kept(entrant) : column);
    }
    new Table(columns).print(out);
    for (Entrant entrant : runs.keySet()) {
      if (!entrant.equals(cacheFree) && !judge(entrant).isEmpty()) {
        showSteadySpeed(entrant, out);
      }
    }
    return columns;
  }

  private List<Judged> judge(Entrant entrant) throws IOException {
    double share = entrant.equals(cacheFree) ? 1 : shares(entrant).average().orElse(Double.NaN);
    return requireNonNull(runs.get(entrant)).stream().map(run -> new Judged(run, share)).toList();
  }

  /** Each run's share of full speed: by its twin, or else by the gauge and the kept runs. */
  private DoubleStream shares(Entrant entrant) throws IOException {
    double kept = kept(cacheFree).figures(Row.STEADY_SPEED).average().orElse(Double.NaN);
    return requireNonNull(runs.get(entrant)).stream()
        .mapToDouble(
            run ->
                Double.isNaN(run.pairedShare())
                    ? run.curve().steadySpeed() / kept
                    : run.pairedShare());
  }

  private void showSteadySpeed(Entrant entrant, PrintStream out) throws IOException {
    int twins = requireNonNull(runs.get(cacheFree)).size();
    out.printf(
        "%s steady speed: %s%% of %s, the mean of %s (%s)%n",
        entrant.name(),
        format(100 * shares(entrant).average().orElseThrow(), 1),
        cacheFree.name(),
        shares(entrant).mapToObj(share -> format(100 * share, 1)).collect(Collectors.joining(" ")),
        twins == 0 ? "by the gauge alone" : "pairs on one core; twins: " + twins);
  }

  /** The timeline of all, and the details of the median run. */
  private static void show(Entrant entrant, List<Judged> judged, PrintStream out) {
    TimelineTable.print(entrant.name(), judged, out);
    Outcome median =
        judged.stream()
            .sorted(Comparator.comparing(it -> it.startByOwnSpeed().lostSeconds()))
            .toList()
            .get(judged.size() / 2)
            .run()
            .outcome();
    out.println("  The median run's threads, uncorrected: " + median.busyThreads());
    if (!median.statistics().isEmpty()) {
      out.println("  " + median.statistics());
    }
  }

  private static Column kept(Entrant entrant) throws IOException {
    return Column.read(entrant.name() + " (kept)", entrant.records());
  }

  /** A command's last lines: the warm start's comes last. */
  static void printLosses(List<Column> columns, PrintStream out) {
    columns.stream()
        .filter(column -> !Double.isNaN(column.median(Row.LOST)))
        .sorted(Comparator.comparing(column -> column.name().equals(Entrant.WARM)))
        .forEach(
            column ->
                out.printf(
                    "%s lost capacity: %s s%n", column.name(), format(column.median(Row.LOST), 3)));
  }
}
