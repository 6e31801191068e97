package fleetwarm.lab.report;

import static fleetwarm.lab.measure.Figures.format;
import static java.util.Objects.requireNonNull;

import fleetwarm.lab.measure.Figures;
import fleetwarm.lab.measure.Spent;
import fleetwarm.lab.report.Life.Role;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/**
 * Where the time of a rollout went, as tables whose first row is their heading. Its times are
 * uncorrected, and it knows only of instances that had a core to themselves.
 */
final class Phases {
  private static final int SLOWEST_SHOWN = 8;

  private final List<Life> takers;
  private final List<Life> seeders;
  private final List<Life> controls;
  private final List<List<Double>> savedSeconds;

  Phases(Results results) {
    List<Life> fresh = traced(results.of(Role.NEW));
    takers = fresh.stream().filter(life -> !life.setup().seeds()).toList();
    seeders = fresh.stream().filter(life -> life.setup().seeds()).toList();
    controls = traced(results.of(Role.CONTROL));
    savedSeconds = results.audit().savedSeconds();
  }

  List<List<String>> ends() {
    return List.of(
        List.of("Seconds from a launch until", "50%", "90%", "99%", "the last"),
        spread("the agent runs", takers, life -> course(life).agentSeconds()),
        spread("the pack is complete", takers, Phases::packSeconds),
        spread("the first answer", takers, life -> course(life).firstAnswerSeconds()),
        spread("its own steady speed", takers, Phases::warmUpSeconds),
        spread("a seeder's own steady speed", seeders, Phases::warmUpSeconds),
        spread("a control's first answer", controls, life -> course(life).firstAnswerSeconds()),
        spread("a control's own steady speed", controls, Phases::warmUpSeconds),
        spread(
            "from the rollout's start: a publish is saved",
            savedSeconds.stream().flatMap(List::stream).mapToDouble(at -> at)));
  }

  /** Leaves out the slowest tenth of each kind, which {@link #slowest} is about. */
  List<List<String>> uses() {
    List<List<Spent>> kinds = Stream.of(takers, seeders, controls).map(Phases::quickest).toList();
    List<List<String>> rows = new ArrayList<>();
    rows.add(
        List.of("Mean seconds until its own speed, quickest 90%", "warm", "seeders", "controls"));
    rows.add(means("in all", kinds, Spent::seconds));
    kinds.stream()
        .flatMap(List::stream)
        .flatMap(spent -> spent.coreSeconds().keySet().stream())
        .distinct()
        .forEach(
            use ->
                rows.add(means(use, kinds, spent -> spent.coreSeconds().getOrDefault(use, 0.0))));
    rows.add(means("of all those, in the network's interrupts", kinds, Spent::networkSeconds));
    return rows;
  }

  List<List<String>> slowest() {
    List<List<String>> rows = new ArrayList<>();
    rows.add(
        List.of(
            "The slowest but for seeders",
            "own speed (s)",
            "pack (s)",
            "installed",
            "compilers (s)"));
    takers.stream()
        .sorted(Comparator.comparingDouble(Phases::warmUpSeconds).reversed())
        .limit(SLOWEST_SHOWN)
        .forEach(
            life ->
                rows.add(
                    List.of(
                        "launched at " + format(life.timing().launchSeconds(), 0) + " s",
                        format(warmUpSeconds(life), 1),
                        format(packSeconds(life), 1),
                        format(life.statistic("installed_from_cache"), 0),
                        format(life.compilerCpuSeconds(), 1))));
    return rows;
  }

  private static List<Life> traced(List<Life> lives) {
    return lives.stream().filter(life -> life.course() != null).toList();
  }

  private static Life.Course course(Life life) {
    return requireNonNull(life.course());
  }

  /** The agent times its download from its own start. */
  private static double packSeconds(Life life) {
    double fetchSeconds = life.statistic("pack_fetch_ms") / 1e3;
    return fetchSeconds == 0
        ? Double.POSITIVE_INFINITY
        : course(life).agentSeconds() + fetchSeconds;
  }

  private static double warmUpSeconds(Life life) {
    Spent warmUp = course(life).warmUp();
    return warmUp == null ? Double.POSITIVE_INFINITY : warmUp.seconds();
  }

  private static List<Spent> quickest(List<Life> lives) {
    double most = Figures.percentile(lives.stream().mapToDouble(Phases::warmUpSeconds), 0.9);
    return lives.stream()
        .map(life -> course(life).warmUp())
        .filter(Objects::nonNull)
        .filter(spent -> spent.seconds() <= most)
        .toList();
  }

  private static List<String> spread(String name, List<Life> lives, ToDoubleFunction<Life> figure) {
    return spread(name, lives.stream().mapToDouble(figure));
  }

  private static List<String> spread(String name, DoubleStream seconds) {
    double[] all = seconds.toArray();
    return row(
        name,
        DoubleStream.of(0.5, 0.9, 0.99, 1)
            .map(share -> Figures.percentile(Arrays.stream(all), share)));
  }

  private static List<String> means(
      String name, List<List<Spent>> kinds, ToDoubleFunction<Spent> figure) {
    return row(
        name,
        kinds.stream()
            .mapToDouble(kind -> kind.stream().mapToDouble(figure).average().orElse(Double.NaN)));
  }

  private static List<String> row(String name, DoubleStream figures) {
    return Stream.concat(Stream.of(name), figures.mapToObj(figure -> format(figure, 2))).toList();
  }
}
