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

  void add(Tally tally, List<Variant> variants, boolean timesPlain) {
    double plainMb = tally.twinsResidentMb();
    if (timesPlain && !tally.plain().isEmpty()) {
      addCold(tally.heat(), "plain", List.copyOf(tally.plain()), plainMb);
    }
    if (!tally.rivals().isEmpty()) {
      addCold(tally.heat(), "plain+aot", List.copyOf(tally.rivals()), plainMb);
    }
    for (Variant variant : variants) {
      List<Tally.Brood> broods = tally.broodsOf(variant.name());
      if (tally.failed().contains(variant.name()) || tally.failed().contains(Tally.TWINS)) {
        grid.row(tally.heat(), variant.name(), "FAILED");
      } else if (broods.isEmpty()) {
        grid.row(tally.heat(), variant.name(), "-");
      } else {
        addWarm(tally.heat(), variant.name(), broods, plainMb);
      }
    }
  }

  /** A row for starts without fleetwarm. */
  private void addCold(String heat, String name, List<Timed> starts, double plainMb) {
    grid.row(heat, name, format(100 * speed(starts), 1), "");
    addStarts(starts, starts.stream().map(run -> new Judged(run, speed(starts))).toList(), plainMb);
  }

  private void addWarm(String heat, String name, List<Tally.Brood> broods, double plainMb) {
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
    addStarts(starts, judged, plainMb);
    grid.cells(
        format(median(starts, run -> run.outcome().statistic("entries_received")), 0),
        format(median(starts, run -> run.outcome().statistic("pack_bytes")) / 1e6, 1),
        format(median(broods, brood -> brood.seeder().curve().lengthSeconds()), 0));
  }

  private void addStarts(List<Timed> starts, List<Judged> judged, double plainMb) {
    double lost = median(judged, run -> run.start().lostSeconds());
    grid.cells(
        starts.stream().filter(run -> run.pairedShare() < Curve.ENOUGH).count()
            + "/"
            + starts.size(),
        Double.isInfinite(lost) ? "inf" : format(lost, 2),
        format(median(judged, run -> run.startByOwnSpeed().lostSeconds()), 2),
        format(median(starts, run -> run.timeline().curve().secondsToFirstAnswer()), 2),
        format(100 * median(starts, Timed::residentMb) / plainMb, 0));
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
