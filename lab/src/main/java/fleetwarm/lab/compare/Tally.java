package fleetwarm.lab.compare;

import fleetwarm.lab.bench.Timed;
import fleetwarm.lab.measure.Figures;
import fleetwarm.lab.measure.Outcome;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * What one heat has measured so far. Any thread may add to it.
 *
 * @param plain the twins, once they have warmed up
 * @param floors in seconds
 * @param p99s of a young instance's latencies, in milliseconds
 * @param failed the variants whose figures are void
 */
record Tally(
    String heat,
    List<Brood> broods,
    List<Timed> plain,
    List<Timed> rivals,
    List<Reading> floors,
    List<Reading> p99s,
    Set<String> failed) {
  /** In place of a variant: a failure of plain java voids every figure. */
  static final String TWINS = "plain java";

  /** A seeder, and the starts that took its code. */
  record Brood(String variant, Outcome seeder, List<Timed> starts) {}

  /** A figure from a start of its own. */
  record Reading(String variant, double value) {}

  Tally(String heat) {
    this(
        heat,
        new CopyOnWriteArrayList<>(),
        new CopyOnWriteArrayList<>(),
        new CopyOnWriteArrayList<>(),
        new CopyOnWriteArrayList<>(),
        new CopyOnWriteArrayList<>(),
        ConcurrentHashMap.newKeySet());
  }

  /** Returns the list for its starts. */
  List<Timed> addSeeder(String variant, Outcome seeder) {
    var brood = new Brood(variant, seeder, new CopyOnWriteArrayList<>());
    broods.add(brood);
    return brood.starts();
  }

  /** Those that have a start, as they are now. */
  List<Brood> broodsOf(String variant) {
    return broods.stream()
        .filter(brood -> brood.variant.equals(variant) && !brood.starts.isEmpty())
        .map(brood -> new Brood(variant, brood.seeder, List.copyOf(brood.starts)))
        .toList();
  }

  static double median(List<Reading> readings, String variant) {
    return Figures.median(
        readings.stream().filter(each -> each.variant.equals(variant)).mapToDouble(Reading::value));
  }

  double twinsResidentMb() {
    return Figures.median(plain.stream().mapToDouble(Timed::residentMb));
  }
}
