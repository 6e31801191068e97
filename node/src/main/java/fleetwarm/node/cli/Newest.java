package fleetwarm.node.cli;

import static java.util.Objects.requireNonNull;

import fleetwarm.node.store.Release;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Milestone;
import fleetwarm.protocol.NodeStatus.Build;
import fleetwarm.protocol.Scope;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Finds the builds that may be their service's newest, by the order in which the nodes have stamped
 * them. A build in doubt counts too.
 */
final class Newest {
  /** When a build's release was first saved, and whether it may have had builds before that. */
  private record Debut(long atMs, boolean mayBeOlder) {
    Debut and(Debut other) {
      return new Debut(Math.min(atMs, other.atMs), mayBeOlder || other.mayBeOlder);
    }
  }

  private Newest() {}

  /** Takes all builds, the last used first. */
  static Set<Hash> among(List<Build> all) {
    return among(all, forgottenByOwner(all));
  }

  /** How many of those count only since any later one may be a rollback to a forgotten build. */
  static int countInDoubt(List<Build> all) {
    return forgottenByOwner(all).isEmpty() ? 0 : among(all).size() - among(all, Map.of()).size();
  }

  private static Set<Hash> among(List<Build> all, Map<String, Integer> forgotten) {
    List<Build> builds = withCode(all);
    List<Build> finished =
        builds.stream().filter(build -> build.notes().seededPercent() == 100).toList();
    Set<Hash> newest = new HashSet<>(unordered(builds));
    newest.addAll(last(builds, Milestone.SAVED));
    newest.addAll(
        lastReleases(
            builds, forgotten, debuts(builds, each -> each.notes().order(Milestone.SAVED))));
    Map<Hash, Debut> dated = debuts(builds, Newest::savedAtMs);
    // Nothing puts those with no date in order, so only a release that has one can follow them.
    dated.replaceAll((build, debut) -> debut.atMs == 0 ? new Debut(0, true) : debut);
    newest.addAll(lastReleases(builds, forgotten, dated));
    newest.addAll(last(builds, Milestone.NAMED));
    newest.addAll(last(builds, Milestone.SEEDED));
    newest.addAll(last(finished, Milestone.SEEDED));
    return newest;
  }

  /**
   * Those that nodes before 0.6 have stored, and so have no stamp. Each may be the newest until its
   * service has a build with a stamp from after its seeder's dates.
   */
  static List<Hash> unordered(List<Build> builds) {
    Lineages later = new Lineages(/* isOneService= */ false);
    List<Hash> unordered = new ArrayList<>();
    for (Build build : latestFirst(withCode(builds), Newest::stampOrDateMs)) {
      if (stampOf(build) > 0) {
        var unused = later.keeps(build, 1);
      } else if (later.wouldKeep(build, 1) && !Lineages.servicesOf(build).isEmpty()) {
        unordered.add(build.fingerprint());
      }
    }
    return unordered;
  }

  private static long stampOf(Build build) {
    return Math.max(build.notes().order(Milestone.SAVED), build.notes().order(Milestone.NAMED));
  }

  /** A stamp is at least the millisecond at which it was made. */
  private static long stampOrDateMs(Build build) {
    long dateS = Math.max(build.notes().lastNamedAtS(), build.notes().firstSavedAtS());
    return stampOf(build) > 0 ? stampOf(build) : 1_000 * dateS;
  }

  /**
   * It goes by the first of a build's stamps. Among releases with none, only the seeders' dates
   * tell a rollback from the newest.
   */
  private static long savedAtMs(Build build) {
    long first = build.notes().firstStamp();
    long stamp = first > 0 ? first : build.notes().order(Milestone.SAVED);
    return stamp > 0 ? stamp : 1_000 * build.notes().firstSavedAtS();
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

  /**
   * The build that was saved last may hold an old release: on another kind of JVM, or seeded again
   * after it was retired. So the last release that is known to be new counts too, with all that
   * came after it. Each forgotten build may be one that looks new, so one more counts for each.
   */
  private static List<Hash> lastReleases(
      List<Build> builds, Map<String, Integer> forgotten, Map<Hash, Debut> debuts) {
    Function<Build, Debut> debutOf = build -> requireNonNull(debuts.get(build.fingerprint()));
    List<Hash> last = new ArrayList<>();
    Lineages lineages = new Lineages(/* isOneService= */ false);
    for (Build build : latestFirst(builds, each -> debutOf.apply(each).atMs)) {
      int places = 1 + forgotten.getOrDefault(Scope.ownerOf(build.fingerprint()), 0);
      if (debutOf.apply(build).mayBeOlder
          ? lineages.wouldKeep(build, places)
          : lineages.keeps(build, places)) {
        last.add(build.fingerprint());
      }
    }
    return last;
  }

  /** A build that tells no digest of its code may be of any release with its name. */
  private static Map<Hash, Debut> debuts(List<Build> builds, ToLongFunction<Build> savedAt) {
    Map<Hash, Debut> debuts = new HashMap<>();
    Map<String, Debut> ofReleases = new HashMap<>();
    Map<String, Debut> ofNames = new HashMap<>();
    for (Build build : builds) {
      boolean hasReturned = build.epoch() > 0 || build.notes().order(Milestone.RETURNED) > 0;
      Debut own = new Debut(savedAt.applyAsLong(build), hasReturned);
      Release release = Release.of(build);
      debuts.put(build.fingerprint(), own);
      owned(build, release.keys()).forEach(key -> ofReleases.merge(key, own, Debut::and));
      owned(build, release.bareNames()).forEach(name -> ofNames.merge(name, own, Debut::and));
    }
    for (Build build : builds) {
      Release release = Release.of(build);
      Map<String, Debut> ofKin = release.code().isEmpty() ? ofNames : ofReleases;
      Stream.concat(owned(build, release.keys()), owned(build, release.bareNames()))
          .flatMap(key -> Stream.ofNullable(ofKin.get(key)))
          .forEach(debut -> debuts.merge(build.fingerprint(), debut, Debut::and));
    }
    return debuts;
  }

  private static Stream<String> owned(Build build, List<String> keys) {
    return keys.stream().map(Scope.ownerOf(build.fingerprint())::concat);
  }

  private static List<Hash> last(List<Build> builds, Milestone milestone) {
    Lineages lineages = new Lineages(/* isOneService= */ false);
    List<Hash> last = new ArrayList<>();
    for (Build build : latestFirst(builds, each -> each.notes().order(milestone))) {
      if (lineages.keeps(build, 1)) {
        last.add(build.fingerprint());
      }
    }
    return last;
  }

  private static List<Build> latestFirst(List<Build> builds, ToLongFunction<Build> date) {
    return builds.stream().sorted(Comparator.comparingLong(date).reversed()).toList();
  }
}
