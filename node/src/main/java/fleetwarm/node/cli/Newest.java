package fleetwarm.node.cli;

import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Milestone;
import fleetwarm.protocol.NodeStatus.Build;
import fleetwarm.protocol.Run;
import fleetwarm.protocol.Scope;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the builds that may be their service's newest. The nodes' order counts. So do the seeders'
 * dates, which are all that a build has if nodes of an earlier release stored it.
 */
final class Newest {
  private Newest() {}

  /**
   * Takes all builds, the last used first.
   *
   * @param mostRollbacks how many of an owner's forgotten releases may have come back in a row
   */
  static Set<Hash> among(List<Build> all, int mostRollbacks) {
    Map<String, Integer> forgotten = forgottenByOwner(all);
    forgotten.replaceAll((owner, count) -> Math.min(count, mostRollbacks));
    List<Build> builds = withCode(all);
    Set<Hash> newest = new HashSet<>(undated(builds));
    newest.addAll(last(builds, build -> build.notes().order(Milestone.NAMED)));
    newest.addAll(last(builds, build -> build.notes().order(Milestone.SEEDED)));
    newest.addAll(lastSaved(builds, forgotten, build -> build.notes().order(Milestone.SAVED)));
    newest.addAll(last(builds, build -> build.notes().lastNamedAtS()));
    newest.addAll(last(builds, Newest::lastTurn));
    newest.addAll(lastSaved(builds, forgotten, build -> build.notes().firstSavedAtS()));
    List<Build> finished =
        builds.stream().filter(build -> build.notes().seededPercent() == 100).toList();
    newest.addAll(last(finished, build -> build.notes().order(Milestone.SEEDED)));
    newest.addAll(last(finished, Newest::lastTurn));
    return newest;
  }

  /** Any of them may be its service's newest, as no release that tells dates has seeded one. */
  static List<Hash> undated(List<Build> builds) {
    Set<List<String>> dated =
        builds.stream()
            .filter(build -> build.notes().firstSavedAtS() > 0)
            .flatMap(Newest::programsOf)
            .collect(Collectors.toSet());
    return withCode(builds).stream()
        .filter(build -> !build.service().isEmpty() && build.notes().names().isEmpty())
        .filter(build -> !programsOf(build).allMatch(dated::contains))
        .map(Build::fingerprint)
        .toList();
  }

  /** Counts the retired builds whose code no member knows. */
  private static Map<String, Integer> forgottenByOwner(List<Build> builds) {
    Map<String, Integer> counts = new HashMap<>();
    builds.stream()
        .filter(build -> build.epoch() > 0 && build.entries() == 0)
        .filter(build -> build.notes().order(Milestone.RETURNED) == 0)
        .forEach(build -> counts.merge(Scope.ownerOf(build.fingerprint()), 1, Integer::sum));
    return counts;
  }

  private static List<Build> withCode(List<Build> builds) {
    return builds.stream()
        .filter(build -> build.entries() > 0 && !OldAotCaches.include(build))
        .toList();
  }

  private static Stream<List<String>> programsOf(Build build) {
    return Lineages.programsOf(build).stream().map(program -> List.of(build.service(), program));
  }

  /**
   * The build that was saved last may hold an old release: on another kind of JVM, or seeded again
   * after it was retired. So the last release that is known to be new counts too, with all that
   * came after it. Each forgotten build may be one that looks new, so one more counts for each.
   */
  private static List<Hash> lastSaved(
      List<Build> builds, Map<String, Integer> forgotten, ToLongFunction<Build> date) {
    Map<List<String>, Long> debuts = new HashMap<>();
    Set<List<String>> returned = new HashSet<>();
    for (Build build : builds) {
      debuts.merge(releaseOf(build), date.applyAsLong(build), Math::min);
      if (build.epoch() > 0 || build.notes().order(Milestone.RETURNED) > 0) {
        returned.add(releaseOf(build));
      }
    }
    List<Hash> last = last(builds, date);
    Lineages lineages = new Lineages(/* isOneService= */ false);
    for (Build build : latestFirst(builds, each -> debuts.getOrDefault(releaseOf(each), 0L))) {
      int places = 1 + forgotten.getOrDefault(Scope.ownerOf(build.fingerprint()), 0);
      if (returned.contains(releaseOf(build))
          ? lineages.wouldKeep(build, places)
          : lineages.keeps(build, places)) {
        last.add(build.fingerprint());
      }
    }
    return last;
  }

  private static List<String> releaseOf(Build build) {
    String code = build.notes().code();
    return List.of(
        Scope.ownerOf(build.fingerprint()), code.isEmpty() ? build.fingerprint().toString() : code);
  }

  private static List<Hash> last(List<Build> builds, ToLongFunction<Build> date) {
    Lineages lineages = new Lineages(/* isOneService= */ false);
    List<Hash> last = new ArrayList<>();
    for (Build build : latestFirst(builds, date)) {
      if (lineages.keeps(build, 1)) {
        last.add(build.fingerprint());
      }
    }
    return last;
  }

  private static List<Build> latestFirst(List<Build> builds, ToLongFunction<Build> date) {
    return builds.stream().sorted(Comparator.comparingLong(date).reversed()).toList();
  }

  private static long lastTurn(Build build) {
    return build.notes().notes().stream()
        .map(Run::of)
        .filter(Objects::nonNull)
        .mapToLong(Run::turn)
        .max()
        .orElse(0);
  }
}
