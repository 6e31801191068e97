package fleetwarm.node.savings;

import fleetwarm.protocol.Measurement;
import fleetwarm.protocol.Measurement.Group;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** Values of which the highest and the lowest fifth are trimmed, so that a few may be anything. */
final class Sample {
  /** With fewer, none is trimmed. */
  static final int LEAST = 5;

  private final double[] sorted;
  private final int trimmed;

  Sample(double[] values) {
    sorted = values.clone();
    Arrays.sort(sorted);
    trimmed = sorted.length / LEAST;
  }

  /** Of the instances in one group. */
  static Sample of(List<Measurement> all, Group group, ToDoubleFunction<Measurement> figure) {
    return new Sample(
        all.stream().filter(each -> each.countsAs(group)).mapToDouble(figure).toArray());
  }

  int size() {
    return sorted.length;
  }

  /** How many values are left after the trimming. */
  int kept() {
    return sorted.length - 2 * trimmed;
  }

  /** The lower of two middle values, or 0 if there is none. */
  double median() {
    return sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
  }

  /** Of the values that are kept. */
  double mean() {
    return Arrays.stream(sorted, trimmed, sorted.length - trimmed).average().orElse(0);
  }

  /** As in Yuen's test: each trimmed value counts as the nearest one that is kept. */
  double varianceOfMean() {
    double lowest = sorted[trimmed];
    double highest = sorted[sorted.length - 1 - trimmed];
    double[] pulledIn =
        Arrays.stream(sorted).map(value -> Math.min(Math.max(value, lowest), highest)).toArray();
    double middle = Arrays.stream(pulledIn).average().orElseThrow();
    double squares = Arrays.stream(pulledIn).map(value -> Math.pow(value - middle, 2)).sum();
    return squares / (kept() * (kept() - 1.0));
  }
}
