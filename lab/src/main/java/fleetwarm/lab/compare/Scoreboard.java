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
    grid.row("", "", "speed%", "(seeders)", "<90%", "lost s", "by own", "(range)", "first s");
    grid.cells("mem%");
    addIfWanted("x less", "floor s", "p99 ms");
    grid.cells("entries", "pack MB", "seed s");
  }

  void add(Tally tally, List<Variant> variants) {
    if (effort.timesPlain(tally.heat()) && !tally.plain().isEmpty()) {
      addStarts(tally, Tally.TWINS, List.of(List.copyOf(tally.plain())));
    } else if (effort.latencyPercent > 0) {
      addStarts(tally, Tally.TWINS, List.of());
    }
    if (!tally.rivals().isEmpty()) {
      addStarts(tally, "plain+aot", List.of(List.copyOf(tally.rivals())));
    }
    for (Variant variant : variants) {
      List<Tally.Brood> broods = tally.broodsOf(variant.name());
      if (tally.failed().contains(variant.name()) || tally.failed().contains(Tally.TWINS)) {
        grid.row(tally.heat(), variant.name(), "FAILED");
      } else if (broods.isEmpty()) {
        grid.row(tally.heat(), variant.name(), "-");
      } else {
        addStarts(tally, variant.name(), broods.stream().map(Tally.Brood::starts).toList());
        addSeeding(broods);
      }
    }
  }

  /** The starts of one group are judged by their mean speed. */
  private void addStarts(Tally tally, String name, List<List<Timed>> groups) {
    List<Timed> starts = groups.stream().flatMap(List::stream).toList();
    List<Judged> judged = groups.stream().flatMap(group -> judge(group).stream()).toList();
    double lost = median(judged, run -> run.start().lostSeconds());
    ToDoubleFunction<Judged> byOwn = run -> run.startByOwnSpeed().lostSeconds();
    DoubleSummaryStatistics range = judged.stream().mapToDouble(byOwn).summaryStatistics();
    grid.row(
        tally.heat(),
        name,
        format(100 * speed(starts), 1),
        groups.stream()
            .map(group -> format(100 * speed(group), 0))
            .collect(Collectors.joining(" ", "(", ")")),
        starts.stream().filter(run -> run.pairedShare() < Curve.ENOUGH).count()
            + "/"
            + starts.size(),
        Double.isInfinite(lost) ? "inf" : format(lost, 2),
        format(median(judged, byOwn), 2),
        starts.isEmpty()
            ? "()"
            : "(%s %s)".formatted(format(range.getMin(), 1), format(range.getMax(), 1)),
        format(median(starts, run -> run.timeline().curve().secondsToFirstAnswer()), 2),
        format(100 * median(starts, Timed::residentMb) / tally.twinsResidentMb(), 0));
    addIfWanted(
        effort.timesPlain(tally.heat())
            ? format(median(judge(tally.plain()), byOwn) / lost, 1)
            : "-",
        format(Tally.median(tally.floors(), name), 2),
        format(Tally.median(tally.p99s(), name), 0));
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

  private void addSeeding(List<Tally.Brood> broods) {
    List<Timed> starts = broods.stream().flatMap(brood -> brood.starts().stream()).toList();
    grid.cells(
        format(median(starts, run -> run.outcome().statistic("entries_received")), 0),
        format(median(starts, run -> run.outcome().statistic("pack_bytes")) / 1e6, 1),
        format(median(broods, brood -> brood.seeder().curve().lengthSeconds()), 0));
  }

  private static List<Judged> judge(List<Timed> group) {
    return group.stream().map(run -> new Judged(run, speed(group))).toList();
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
