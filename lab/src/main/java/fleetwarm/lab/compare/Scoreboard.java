package fleetwarm.lab.compare;

import static fleetwarm.lab.measure.Figures.format;

import fleetwarm.lab.bench.Judged;
import fleetwarm.lab.bench.Timed;
import fleetwarm.lab.measure.Curve;
import fleetwarm.lab.measure.Figures;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** The one table of a comparison. Speeds are means, and all other figures are medians. */
final class Scoreboard {
  private final Grid grid = new Grid();

  Scoreboard() {
    grid.row("", "", "speed%", "(seeders)", "<90%", "lost s", "by own", "first s", "mem%");
    grid.cells("entries", "pack MB", "seed s");
  }

  /** A row for starts without fleetwarm. */
  void addCold(String heat, String name, List<Timed> starts, List<Timed> twins) {
    grid.row(heat, name, format(100 * speed(starts), 1), "");
    addStarts(starts, starts.stream().map(run -> new Judged(run, speed(starts))).toList(), twins);
  }

  void addWarm(String heat, String name, List<Heat.Brood> broods, List<Timed> twins) {
    List<Timed> starts = broods.stream().flatMap(brood -> brood.starts().stream()).toList();
    grid.row(heat, name, format(100 * speed(starts), 1));
    grid.cells(
        broods.stream()
            .map(brood -> format(100 * speed(brood.starts()), 0))
            .collect(Collectors.joining(" ", "(", ")")));
    List<Judged> judged =
        broods.stream()
            .flatMap(
                brood -> brood.starts().stream().map(run -> new Judged(run, speed(brood.starts()))))
            .toList();
    addStarts(starts, judged, twins);
    grid.cells(
        format(median(starts, run -> run.outcome().statistic("entries_received")), 0),
        format(median(starts, run -> run.outcome().statistic("pack_bytes")) / 1e6, 1),
        format(median(broods, brood -> brood.seeder().curve().lengthSeconds()), 0));
  }

  void addFailure(String heat, String name) {
    grid.row(heat, name, "FAILED");
  }

  private void addStarts(List<Timed> starts, List<Judged> judged, List<Timed> twins) {
    double lost = median(judged, run -> run.start().lostSeconds());
    grid.cells(
        starts.stream().filter(run -> run.pairedShare() < Curve.ENOUGH).count()
            + "/"
            + starts.size(),
        Double.isInfinite(lost) ? "inf" : format(lost, 2),
        format(median(judged, run -> run.startByOwnSpeed().lostSeconds()), 2),
        format(median(starts, run -> run.timeline().curve().secondsToFirstAnswer()), 2),
        format(100 * median(starts, Timed::residentMb) / median(twins, Timed::residentMb), 0));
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
