package fleetwarm.lab.compare;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import fleetwarm.lab.bench.Timed;
import fleetwarm.lab.measure.Figures;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What one heat has measured so far, and what it still lacks. Any thread may add to it.
 *
 * @param skipped see {@link CompareCommand#skipped}
 */
record Tally(String heat, Logbook logbook, Pattern skipped) {
  /** In place of a variant. A failure of plain java voids every figure. */
  static final String PLAIN = "plain";

  static final String PLAIN_WITH_AOT = "plain+aot";

  void add(String variant, int seeder, Step step, double value)
      throws IOException, InterruptedException {
    logbook.add(new Reading(heat, variant, seeder, step, value, null));
  }

  void add(String variant, int seeder, Step step, Timed run)
      throws IOException, InterruptedException {
    logbook.add(new Reading(heat, variant, seeder, step, Double.NaN, run));
  }

  /** How many such steps this command must still take, to have so many. */
  int missing(String variant, int seeder, Step step, int wanted) {
    String word = step.name().toLowerCase(Locale.ROOT);
    if (skipped.matcher(String.join(" ", heat, variant, "" + seeder, word)).find()) {
      return 0;
    }
    long taken = of(variant, step).filter(each -> each.seeder() == seeder).count();
    return (int) Math.max(0, wanted - taken);
  }

  boolean lacks(String variant, int seeder, Step step) {
    return missing(variant, seeder, step, 1) > 0;
  }

  boolean hasFailed(String variant) {
    return of(variant, Step.FAILURE).findAny().isPresent();
  }

  /** A list for each seeder that has any. */
  List<List<Timed>> starts(String variant) {
    return List.copyOf(
        of(variant, Step.START)
            .collect(groupingBy(Reading::seeder, TreeMap::new, mapping(Tally::runOf, toList())))
            .values());
  }

  /** All plain starts, whether they were timed or not. */
  List<Timed> twins() {
    return Stream.concat(of(PLAIN, Step.START), of(PLAIN, Step.TWIN)).map(Tally::runOf).toList();
  }

  double median(String variant, Step step) {
    return Figures.median(of(variant, step).mapToDouble(Reading::value));
  }

  private Stream<Reading> of(String variant, Step step) {
    return logbook
        .readings()
        .filter(each -> each.heat().equals(heat) && each.variant().equals(variant))
        .filter(each -> each.step() == step);
  }

  private static Timed runOf(Reading start) {
    return requireNonNull(start.run());
  }
}
