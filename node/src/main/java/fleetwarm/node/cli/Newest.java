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

  /** Takes all builds, the last used first. */
  static Set<Hash> among(List<Build> all) {
    List<Build> builds = withCode(all);
    Set<Hash> newest = new HashSet<>(undated(builds));
    newest.addAll(last(builds, build -> build.notes().order(Milestone.NAMED)));
    newest.addAll(last(builds, build -> build.notes().order(Milestone.SEEDED)));
    newest.addAll(lastSaved(all, build -> build.notes().order(Milestone.SAVED)));
    newest.addAll(last(builds, build -> build.notes().lastNamedAtS()));
    newest.addAll(last(builds, Newest::lastTurn));
    newest.addAll(lastSaved(all, build -> build.notes().firstSavedAtS()));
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

  private static List<Build> withCode(List<Build> builds) {
    return builds.stream()
        .filter(build -> build.entries() > 0 && !Attachments.isAttachment(build))
        .toList();
  }

  private static Stream<List<String>> programsOf(Build build) {
    return Lineages.programsOf(build).stream().map(program -> List.of(build.service(), program));
  }

  /**
   * The build that was saved last may hold an old release: on another kind of JVM, or seeded again
   * after it was retired. So the last release that is known to be new counts too, with all that
   * came after it. If no member knows the code of some retired build, the last may be that release,
   * so the one before it counts as well.
   */
  private static List<Hash> lastSaved(List<Build> all, ToLongFunction<Build> date) {
    List<Build> builds = withCode(all);
    Set<String> forgetful =
        all.stream()
            .filter(build -> build.epoch() > 0 && build.bytes() == 0)
            .filter(build -> build.notes().order(Milestone.RETURNED) == 0)
            .map(build -> Scope.ownerOf(build.fingerprint()))
            .collect(Collectors.toSet());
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
      int places = forgetful.contains(Scope.ownerOf(build.fingerprint())) ? 2 : 1;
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
