package fleetwarm.lab.compare;

import static fleetwarm.lab.measure.Figures.format;

import fleetwarm.lab.bench.Judged;
import fleetwarm.lab.bench.Timed;
import fleetwarm.lab.measure.Curve;
import fleetwarm.lab.measure.Figures;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** The one table of a comparison. Speeds are means, and all other figures are medians. */
final class Scoreboard {
  private final Grid grid = new Grid();
  private final Effort effort;

  Scoreboard(Effort effort) {
    this.effort = effort;
    grid.row(
        "", "", "speed%", "(seeders)", "(pairs)", "<90%", "lost s", "by own", "(range)", "first s");
    grid.cells("mem%", "+heap MB");
    addIfWanted("x less", "floor s", "p99 ms");
    grid.cells("entries", "pack MB", "seed s");
  }

  void add(Tally tally, List<Variant> variants) {
    if (!tally.starts(Tally.PLAIN).isEmpty() || effort.latencyPercent > 0) {
      addStarts(tally, Tally.PLAIN);
    }
    if (tally.hasFailed(Tally.PLAIN_WITH_AOT)) {
      grid.row(tally.heat(), Tally.PLAIN_WITH_AOT, "FAILED");
    } else if (!tally.starts(Tally.PLAIN_WITH_AOT).isEmpty()) {
      addStarts(tally, Tally.PLAIN_WITH_AOT);
    }
    for (Variant variant : variants) {
      if (tally.hasFailed(variant.name()) || tally.hasFailed(Tally.PLAIN)) {
        grid.row(tally.heat(), variant.name(), "FAILED");
      } else {
        addStarts(tally, variant.name());
        addSeeding(tally, variant.name());
      }
    }
  }

  private void addStarts(Tally tally, String name) {
    List<List<Timed>> groups = tally.starts(name);
    List<Timed> starts = groups.stream().flatMap(List::stream).toList();
    List<Judged> judged = judge(groups);
    double lost = median(judged, run -> run.start().lostSeconds());
    ToDoubleFunction<Judged> byOwn = run -> run.startByOwnSpeed().lostSeconds();
    grid.row(
        tally.heat(),
        name,
        format(100 * speed(starts), 1),
        groups.stream()
            .map(group -> format(100 * speed(group), 0))
            .collect(Collectors.joining(" ", "(", ")")),
        range(starts, run -> 100 * run.pairedShare(), 0),
        starts.stream().filter(run -> run.pairedShare() < Curve.ENOUGH).count()
            + "/"
            + starts.size(),
        Double.isInfinite(lost) ? "inf" : format(lost, 2),
        format(median(judged, byOwn), 2),
        range(judged, byOwn, 1),
        format(median(starts, run -> run.timeline().curve().secondsToFirstAnswer()), 2),
        format(
            100 * median(starts, Timed::residentMb) / median(tally.twins(), Timed::residentMb), 0),
        format(median(starts, Timed::liveHeapMb) - tally.median(Tally.PLAIN, Step.HEAP), 1));
    addIfWanted(
        format(median(judge(tally.starts(Tally.PLAIN)), byOwn) / lost, 1),
        format(tally.median(name, Step.FLOOR), 2),
        format(tally.median(name, Step.LATENCY), 0));
  }

  private void addIfWanted(String timesLess, String floor, String p99) {
    if (effort.timedPlain != null) {
      grid.cells(timesLess);
    }
    if (effort.floor) {
      grid.cells(floor);
    }
    if (effort.latencyPercent > 0) {
      grid.cells(p99);
    }
  }

  private void addSeeding(Tally tally, String name) {
    List<Timed> starts = tally.starts(name).stream().flatMap(List::stream).toList();
    grid.cells(
        format(median(starts, run -> run.outcome().statistic("entries_received")), 0),
        format(median(starts, run -> run.outcome().statistic("pack_bytes")) / 1e6, 1),
        format(tally.median(name, Step.SEED), 0));
  }

  /** The starts of one group are judged by their mean speed. */
  static List<Judged> judge(List<List<Timed>> groups) {
    return groups.stream()
        .flatMap(group -> group.stream().map(run -> new Judged(run, speed(group))))
        .toList();
  }

  private static <T> String range(List<T> all, ToDoubleFunction<T> figure, int decimals) {
    DoubleSummaryStatistics range = all.stream().mapToDouble(figure).summaryStatistics();
    return all.isEmpty()
        ? "()"
        : "(%s %s)".formatted(format(range.getMin(), decimals), format(range.getMax(), decimals));
  }

  private static double speed(List<Timed> starts) {
    return starts.stream().mapToDouble(Timed::pairedShare).average().orElse(Double.NaN);
  }

  private static <T> double median(List<T> all, ToDoubleFunction<T> figure) {
    return Figures.median(all.stream().mapToDouble(figure));
  }

  @Override
  public String toString() {
    return grid.toString();
  }
}
