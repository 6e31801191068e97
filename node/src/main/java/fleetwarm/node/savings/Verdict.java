package fleetwarm.node.savings;

import fleetwarm.protocol.Measurement;
import fleetwarm.protocol.Measurement.Group;
import fleetwarm.protocol.Savings.Estimate;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;

/**
 * How a build's settled warm instances compare with its settled controls. Each instance is first
 * set against the median of the warm ones that are like it, which takes out the effects of its
 * cohort, its load and the traffic of its period. All instances of a build have one kind of
 * processor. What is left is compared by trimmed means, so one lie counts no more than the most
 * extreme honest instance. See journal/measuring-a-fleet.md.
 *
 * @param speed the warm instances' work in a CPU second, as a share of the controls'
 * @param startSeconds the CPU time that a warm start saves
 */
record Verdict(Estimate speed, Estimate startSeconds) {
  /** A build is slow if the whole interval of its speed lies below this. */
  private static final double SLOW = 0.98;

  /** A narrower limit would match busy instances by their speed, and so hide a difference. */
  private static final double LIKE_LOADS = 1.5;

  /** From so many cores on, the speed may be what limits an instance's load. */
  private static final double BUSY = 0.5;

  /** Keeps the figures finite, whatever is reported. */
  private static final double LARGEST_LOG = 100;

  private static final int LEAST_ALIKE = 3;

  /** Of each group. More would take long, and hardly narrow an interval. */
  private static final int MOST = 128;

  /** Student's t for 99%, from two degrees of freedom on. The last stands for all further ones. */
  private static final double[] T = {
    9.92, 5.84, 4.60, 4.03, 3.71, 3.50, 3.36, 3.25, 3.17, 3.11, 3.05, 3.01, 2.98, 2.95
  };

  private record Point(Report report, double load, double cores, double figure) {
    boolean isLike(Point other) {
      boolean areEquallyBusy = Math.min(cores, other.cores) >= BUSY && areNear(cores, other.cores);
      return report.measurement().kind() == other.report.measurement().kind()
          && report.isOfThePeriodOf(other.report)
          && (areEquallyBusy || areNear(load, other.load));
    }

    private static boolean areNear(double one, double other) {
      return one < LIKE_LOADS * other && other < LIKE_LOADS * one;
    }
  }

  /** Gives nothing if too few instances are alike. */
  static Optional<Verdict> of(Collection<Report> all) {
    List<Report> controls = settled(all, Group.CONTROL);
    List<Report> warm = settled(all, Group.WARM);
    return excess(controls, warm, Verdict::logOfCost)
        .map(log -> new Estimate(ratio(log.value()), ratio(log.low()), ratio(log.high())))
        .flatMap(
            speed ->
                excess(controls, warm, each -> each.lostMs() / 1e3)
                    .map(start -> new Verdict(speed, start)));
  }

  boolean isSlow() {
    return speed.high() < SLOW;
  }

  private static List<Report> settled(Collection<Report> all, Group group) {
    return all.stream().filter(each -> counts(each.measurement(), group)).limit(MOST).toList();
  }

  private static boolean counts(Measurement instance, Group group) {
    Measurement.Window window = instance.window();
    return instance.countsAs(group)
        && window.isSettled()
        && window.cpuMs() > 0
        && window.work() > 0;
  }

  /** By how much a figure is higher among the controls. */
  private static Optional<Estimate> excess(
      List<Report> controls, List<Report> warm, ToDoubleFunction<Measurement> figure) {
    List<Point> warmPoints = sortedPoints(warm, figure);
    Sample ofControls = deviations(sortedPoints(controls, figure), warmPoints);
    Sample ofWarm = deviations(warmPoints, warmPoints);
    if (Math.min(ofControls.size(), ofWarm.size()) < Sample.LEAST) {
      return Optional.empty();
    }
    int freedom = Math.min(ofControls.kept(), ofWarm.kept()) - 1;
    double error = Math.sqrt(ofControls.varianceOfMean() + ofWarm.varianceOfMean());
    double margin = T[Math.min(freedom - 2, T.length - 1)] * error;
    double excess = ofControls.mean() - ofWarm.mean();
    return Optional.of(new Estimate(excess, excess - margin, excess + margin));
  }

  private static List<Point> sortedPoints(
      List<Report> instances, ToDoubleFunction<Measurement> figure) {
    return instances.stream()
        .map(
            each ->
                new Point(
                    each,
                    load(each.measurement()),
                    Balance.cores(each.measurement()),
                    figure.applyAsDouble(each.measurement())))
        .sorted(Comparator.comparingDouble(Point::figure))
        .toList();
  }

  /** Leaves out each instance that too few warm ones are like. */
  private static Sample deviations(List<Point> instances, List<Point> sortedWarm) {
    DoubleStream.Builder deviations = DoubleStream.builder();
    double[] alike = new double[sortedWarm.size()];
    for (Point one : instances) {
      int count = 0;
      for (Point other : sortedWarm) {
        if (one.isLike(other)) {
          alike[count++] = other.figure;
        }
      }
      if (count >= LEAST_ALIKE) {
        deviations.add(one.figure - alike[(count - 1) / 2]);
      }
    }
    return new Sample(deviations.build().toArray());
  }

  private static double ratio(double log) {
    return Math.exp(Math.min(log, LARGEST_LOG));
  }

  private static double load(Measurement instance) {
    return (double) instance.window().work() / instance.window().lengthMs();
  }

  private static double logOfCost(Measurement instance) {
    return Math.log((double) instance.window().cpuMs() / instance.window().work());
  }
}
