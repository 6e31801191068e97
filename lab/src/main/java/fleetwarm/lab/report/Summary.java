package fleetwarm.lab.report;

import static fleetwarm.lab.measure.Figures.format;

import fleetwarm.lab.measure.Figures;
import fleetwarm.lab.report.Life.Role;
import fleetwarm.lab.services.Oddity;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** Works out a rollout's figures, as tables whose first row is their heading. */
final class Summary {
  /** The statistics that count refused entries, each of which may be broken down by a suffix. */
  private static final List<String> REFUSALS =
      List.of("waiting", "rejected", "invalidated", "discarded");

  private static final int FLEET = 4_000;
  private static final double STARTS_A_SECOND = 800 / 600.0;

  private final Results results;
  private final List<Life> fresh;
  private final List<Life> freshAndCanaries;
  private final List<Life> cacheFree;
  private final List<Life> controls;

  Summary(Results results) {
    this.results = results;
    fresh = results.of(Role.NEW);
    freshAndCanaries = results.of(Role.NEW, Role.CANARY);
    cacheFree = results.of(Role.CACHE_FREE);
    controls = results.of(Role.CONTROL);
  }

  String verdict() {
    double answers = sum(results.lives(), life -> (double) life.answersChecked());
    if (!results.failed().isEmpty()) {
      return results.failed().size() + " instances FAILED, so these figures are void.";
    }
    if (!results.audit().problems().isEmpty()) {
      return "The check of saved publishes FAILED, so these figures are void.";
    }
    long fetched = results.audit().fetched();
    return "All %s answers of %s instances match the stock JVM's."
            .formatted(format(answers, 0), format(results.lives().size(), 0))
        + (fetched == 0
            ? ""
            : " All " + format((double) fetched, 0) + " saved publishes were fetched by name.");
  }

  List<List<String>> starts() {
    return List.of(
        List.of("New instances", "with the cache", "cache-free"),
        compare("instances timed", 0, lives -> (double) lives.size()),
        compare("busy instances on a core, at most", 0, lives -> most(lives, Summary::sharers)),
        compare("lost capacity, mean (s)", 2, lives -> mean(lives, Summary::lost)),
        compare("lost capacity, median (s)", 2, lives -> percentile(lives, Summary::lost, 0.5)),
        compare("time to full speed, median (s)", 2, lives -> toFullSpeed(lives, 0.5)),
        compare("time to full speed, p99 (s)", 2, lives -> toFullSpeed(lives, 0.99)),
        compare("time to full speed, worst (s)", 2, lives -> toFullSpeed(lives, 1)),
        compare("never at full speed", 0, lives -> sum(lives, Summary::never)),
        compare("routines compiled, mean", 0, lives -> mean(lives, "compiled_locally")),
        compare(
            "compiler threads' CPU, mean (s)", 2, lives -> mean(lives, Life::compilerCpuSeconds)),
        compare("installed from the cache, mean", 0, lives -> mean(lives, "installed_from_cache")),
        compare("validation CPU, mean (ms)", 0, lives -> mean(lives, "validation_cpu_ms")),
        compare("peak resident, worst (MB)", 0, lives -> most(lives, Life::peakResidentMb)));
  }

  /** Fair only if the first row shows the two kinds of instance equally fast in the end. */
  List<List<String>> byOwnSpeed() {
    ToDoubleFunction<Life> steady = life -> 100 * steadyShare(life);
    ToDoubleFunction<Life> time = life -> life.timing().byOwnSpeed().secondsToFullSpeed();
    ToDoubleFunction<Life> lost = life -> life.timing().byOwnSpeed().lostSeconds();
    Losses losses = losses(lost, nodeCpuSeconds());
    return List.of(
        List.of("Each judged by its own steady speed", "with the cache", "cache-free"),
        compare("steady speed, mean (% of full speed)", 1, lives -> mean(lives, steady)),
        compare("time to that speed, median (s)", 2, lives -> percentile(lives, time, 0.5)),
        compare("time to that speed, p90 (s)", 2, lives -> percentile(lives, time, 0.9)),
        compare("time to that speed, p99 (s)", 2, lives -> percentile(lives, time, 0.99)),
        compare("lost capacity, mean (s)", 2, lives -> mean(lives, lost)),
        row("core-seconds lost, with canaries and nodes", 1, losses.with, losses.without),
        List.of("times less than cache-free", format(losses.ratio(), 1), ""));
  }

  /**
   * Controls are judged as new instances are, so they show what the measure alone does: the twins
   * that give full speed run later, and have no idle neighbours.
   */
  List<List<String>> besideControls() {
    if (controls.isEmpty()) {
      return List.of();
    }
    double share = plainShare();
    ToDoubleFunction<Life> unserved = life -> life.timing().shortfallSeconds(share) / sharers(life);
    Losses losses =
        new Losses(
            (sum(freshAndCanaries, unserved) + nodeCpuSeconds()) / freshAndCanaries.size(),
            mean(controls, unserved));
    return List.of(
        List.of("Beside plain starts in the same rollout", "with the cache", "controls"),
        row("instances timed", 0, fresh.size(), controls.size()),
        row(
            "steady speed, mean (% of full speed)",
            1, 100 * mean(fresh, Summary::steadyShare), 100 * share),
        row(
            "never at full speed (%)",
            1, 100 * mean(fresh, Summary::never), 100 * mean(controls, Summary::never)),
        row("not served at the controls' speed, with nodes (s)", 2, losses.with, losses.without),
        List.of("times less than the controls", format(losses.ratio(), 1), ""));
  }

  private double plainShare() {
    return controls.isEmpty() ? 1 : mean(controls, Summary::steadyShare);
  }

  private static double never(Life life) {
    return Double.isInfinite(lost(life)) ? 1 : 0;
  }

  /** What these starts and this steady speed would mean for a large fleet at full load. */
  List<List<String>> coresSaved() {
    Losses losses = losses(life -> life.timing().byOwnSpeed().lostSeconds(), nodeCpuSeconds());
    double byStarts = STARTS_A_SECOND * (losses.without - losses.with) / fresh.size();
    double bySpeed = FLEET - FLEET * plainShare() / mean(fresh, Summary::steadyShare);
    return List.of(
        List.of("Cores saved of 4,000, extrapolated", "800 in 10 min", "no starts"),
        row("by the starts", 0, byStarts, 0),
        row("by the steady speed", 0, bySpeed, bySpeed),
        row("in all", 0, byStarts + bySpeed, bySpeed));
  }

  private static double steadyShare(Life life) {
    return life.timing().byOwnSpeed().steadySpeed() / life.timing().fullSpeed();
  }

  private double nodeCpuSeconds() {
    return Double.isNaN(results.nodeCpuSeconds()) ? 0 : results.nodeCpuSeconds();
  }

  /**
   * Canaries and nodes are part of the price of the cache. One instance that never reaches full
   * speed makes the first column infinite. The second counts what every instance failed to serve
   * while it was timed, also after it had reached full speed.
   */
  List<List<String>> fleet() {
    double nodes = nodeCpuSeconds();
    Losses strict = losses(Summary::lost, nodes);
    Losses timed = losses(life -> life.timing().shortfallSeconds(), nodes);
    int starts = freshAndCanaries.size();
    long builds = fresh.stream().map(life -> life.setup().build()).distinct().count();
    double compiles = sum(freshAndCanaries, life -> life.statistic("compiled_locally"));
    // Plain java reports no compiles.
    double alone = mean(cacheFree, "compiled_locally");
    double eachRoutine = alone == 0 ? Double.NaN : compiles / (double) builds / alone;
    double saved = sum(results.lives(), life -> life.statistic("published_saved"));
    return List.of(
        List.of("The rollout, with canaries and nodes", "to full speed", "while timed"),
        row("core-seconds lost with the cache", 1, strict.with, timed.with),
        row("core-seconds lost without it", 1, strict.without, timed.without),
        row("core-seconds saved", 1, strict.without - strict.with, timed.without - timed.with),
        row("lost capacity a start (core-seconds)", 3, strict.with / starts, timed.with / starts),
        row("times less than cache-free", 1, strict.ratio(), timed.ratio()),
        List.of("nodes' CPU time (s)", "", format(results.nodeCpuSeconds(), 1)),
        List.of("compiles of each routine of a build", "", format(eachRoutine, 1)),
        List.of("publishes saved, by all instances", "", format(saved, 0)));
  }

  private record Losses(double with, double without) {
    double ratio() {
      return without / with;
    }
  }

  private Losses losses(ToDoubleFunction<Life> seconds, double nodeCpuSeconds) {
    ToDoubleFunction<Life> coreSeconds = life -> seconds.applyAsDouble(life) / sharers(life);
    return new Losses(
        sum(freshAndCanaries, coreSeconds) + nodeCpuSeconds,
        freshAndCanaries.size() * mean(cacheFree, coreSeconds));
  }

  List<List<String>> groups() {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("New instances by kind", "count", "installed", "compiled", "median lost (s)"));
    fresh.stream()
        .collect(Collectors.groupingBy(Summary::kind, TreeMap::new, Collectors.toList()))
        .forEach(
            (kind, lives) ->
                rows.add(
                    List.of(
                        kind,
                        format(lives.size(), 0),
                        format(mean(lives, "installed_from_cache"), 0),
                        format(mean(lives, "compiled_locally"), 0),
                        format(percentile(lives, Summary::lost, 0.5), 2))));
    return rows;
  }

  List<List<String>> refusals() {
    Map<String, Double> totals = new TreeMap<>();
    for (Life life : fresh) {
      for (String key : life.statistics().keySet()) {
        if (REFUSALS.stream().anyMatch(key::startsWith)) {
          totals.merge(key, life.statistic(key), Double::sum);
        }
      }
    }
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("Entries that new instances did not keep", "in all", "an instance"));
    totals.forEach(
        (key, total) ->
            rows.add(List.of(explain(key), format(total, 0), format(total / fresh.size(), 1))));
    return rows;
  }

  private static String explain(String key) {
    return switch (key) {
      case "waiting" -> "waiting: a claim was not yet true at exit";
      case "rejected" -> "rejected: a claim was false";
      case "invalidated" -> "invalidated: code was thrown away after its install";
      case "discarded_for_exits" -> "discarded: it kept exiting to the interpreter";
      default -> key.replaceFirst("_", ", of those: ").replace('_', ' ');
    };
  }

  private static String kind(Life life) {
    Life.Setup setup = life.setup();
    String kind = "build " + setup.build() + ", ";
    if (setup.seeds()) {
      return kind + "seeder";
    }
    if (setup.oddity() != Oddity.NONE) {
      return kind + setup.oddity().words();
    }
    return kind + (setup.lateChanges() ? "late plugin" : setup.mix().cohort());
  }

  private List<String> compare(String name, int decimals, Function<List<Life>, Double> figure) {
    return row(name, decimals, figure.apply(fresh), figure.apply(cacheFree));
  }

  private static List<String> row(String name, int decimals, double first, double second) {
    return List.of(name, format(first, decimals), format(second, decimals));
  }

  private static double lost(Life life) {
    return life.timing().lostSeconds();
  }

  private static double sharers(Life life) {
    return life.timing().sharers();
  }

  private static double toFullSpeed(List<Life> lives, double share) {
    return percentile(lives, life -> life.timing().secondsToFullSpeed(), share);
  }

  private static double most(List<Life> lives, ToDoubleFunction<Life> figure) {
    return percentile(lives, figure, 1);
  }

  private static double percentile(List<Life> lives, ToDoubleFunction<Life> figure, double share) {
    return Figures.percentile(lives.stream().mapToDouble(figure), share);
  }

  private static double mean(List<Life> lives, String statistic) {
    return mean(lives, life -> life.statistic(statistic));
  }

  private static double mean(List<Life> lives, ToDoubleFunction<Life> figure) {
    return sum(lives, figure) / lives.size();
  }

  private static double sum(List<Life> lives, ToDoubleFunction<Life> figure) {
    return lives.stream().mapToDouble(figure).sum();
  }
}
