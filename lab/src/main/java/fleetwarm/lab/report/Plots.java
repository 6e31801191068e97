package fleetwarm.lab.report;

import static fleetwarm.lab.report.Life.STEP_SECONDS;

import fleetwarm.lab.report.Chart.Axis;
import fleetwarm.lab.report.Chart.Line;
import fleetwarm.lab.report.Life.Role;
import fleetwarm.lab.report.Life.Timing;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/** The two plots of a rollout, in SVG. */
final class Plots {
  private static final double HEADROOM = 1.15;

  private final Results results;
  private final List<Timing> fresh;
  private final List<Timing> cacheFree;

  Plots(Results results) {
    this.results = results;
    fresh = results.of(Role.NEW).stream().map(Life::timing).toList();
    cacheFree = results.of(Role.CACHE_FREE).stream().map(Life::timing).toList();
  }

  /** Without the cache, each new instance is given the mean curve of the cache-free twins. */
  String capacity() {
    int steps =
        fresh.stream().mapToInt(t -> step(t) + t.percentOfFullSpeed().length).max().orElse(0) + 1;
    double[] twin = new double[steps];
    cacheFree.forEach(timing -> add(twin, timing.capacity(steps), 0, 1.0 / cacheFree.size()));
    double[] ones = DoubleStream.generate(() -> 1).limit(steps).toArray();
    double[] launched = new double[steps];
    double[] with = new double[steps];
    double[] without = new double[steps];
    for (Timing timing : fresh) {
      add(launched, ones, step(timing), 1);
      add(with, timing.capacity(steps), step(timing), 1);
      add(without, twin, step(timing), 1);
    }

    Chart chart =
        new Chart(
            "Capacity of the new instances",
            new Axis("seconds since the rollout began", steps * STEP_SECONDS),
            new Axis("instances' worth of full speed", HEADROOM * fresh.size()));
    double[] seconds =
        IntStream.range(0, steps).mapToDouble(i -> (i + 0.5) * STEP_SECONDS).toArray();
    chart.draw(Line.WITH_CACHE, seconds, with);
    chart.draw(Line.WITHOUT_CACHE, seconds, without);
    chart.draw(Line.LAUNCHED, seconds, launched);
    results.marks().stream()
        .filter(mark -> mark.seconds() <= steps * STEP_SECONDS)
        .sorted(Comparator.comparing(Results.Mark::seconds))
        .forEach(mark -> chart.mark(mark.seconds(), mark.text()));
    return chart.toSvg();
  }

  String spread() {
    double slowest = DoubleStream.concat(times(fresh), times(cacheFree)).max().orElse(0);
    double end = HEADROOM * Math.max(1, slowest);
    Chart chart =
        new Chart(
            "Time to full speed",
            new Axis("seconds since an instance's launch", end),
            new Axis("% of instances at full speed", 105));
    drawShareReached(chart, Line.WITH_CACHE, fresh, end);
    drawShareReached(chart, Line.WITHOUT_CACHE, cacheFree, end);
    return chart.toSvg();
  }

  /** A staircase with a step for each instance. It stays short of 100 if some never got there. */
  private static void drawShareReached(Chart chart, Line line, List<Timing> timings, double end) {
    double[] times = times(timings).sorted().toArray();
    double[] xs = new double[2 * times.length + 2];
    double[] ys = new double[xs.length];
    Arrays.setAll(xs, i -> i == 0 ? 0 : i == xs.length - 1 ? end : times[(i - 1) / 2]);
    Arrays.setAll(ys, i -> 100.0 * Math.floorDiv(i, 2) / timings.size());
    chart.draw(line, xs, ys);
  }

  private static DoubleStream times(List<Timing> timings) {
    return timings.stream().mapToDouble(Timing::secondsToFullSpeed).filter(Double::isFinite);
  }

  private static int step(Timing timing) {
    return (int) Math.max(0, Math.round(timing.launchSeconds() / STEP_SECONDS));
  }

  private static void add(double[] total, double[] curve, int from, double weight) {
    for (int step = from; step < total.length; step++) {
      total[step] += weight * curve[step - from];
    }
  }
}
