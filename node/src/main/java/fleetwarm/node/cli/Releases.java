package fleetwarm.node.cli;

import fleetwarm.protocol.BuildName;
import fleetwarm.protocol.BuildNotes;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.NodeStatus.Build;
import fleetwarm.protocol.Scope;
import fleetwarm.protocol.Traits;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One release is a build for each kind of processor, collector and heap that it runs with. */
final class Releases {
  private Releases() {}

  /** The same for a service's builds with one code and name. Any other build has its own. */
  static String idOf(Build build) {
    String code = build.notes().code();
    if (Traits.isNamed(code)) {
      return Scope.ownerOf(build.fingerprint()) + code;
    }
    return hasOnlyAName(build) ? idByName(build) : build.fingerprint().toString();
  }

  private static String idByName(Build build) {
    return Scope.ownerOf(build.fingerprint()) + Traits.releaseNamed(build.notes().name());
  }

  /** Whether it has no code yet, and so may be of any release with its name. */
  static boolean hasOnlyAName(Build build) {
    return build.entries() == 0
        && build.notes().code().isEmpty()
        && !build.notes().name().isEmpty();
  }

  /** Whether it has no code yet, and neither its key nor its name tells its service. */
  static boolean mayBeAnybodys(Build build) {
    String name = build.notes().name();
    String stem = BuildName.stemOf(name);
    return hasOnlyAName(build)
        && Scope.ownerOf(build.fingerprint()).isEmpty()
        && (stem.isEmpty() || stem.equals(name));
  }

  /** Whether it is, or may be, of one of the releases with these ids. */
  static boolean isOfAny(Build build, Set<String> ids) {
    return ids.contains(idOf(build))
        || (Traits.isNamed(build.notes().code()) && ids.contains(idByName(build)));
  }

  static boolean areOne(List<Build> builds, String name) {
    Build first = builds.get(0);
    return !first.notes().code().isEmpty()
        && builds.stream()
            .allMatch(
                build ->
                    build.notes().names().contains(name)
                        && build.notes().code().equals(first.notes().code())
                        && build.service().equals(first.service()));
  }

  /** The releases that have several of the wanted builds, each with those, by name. */
  static List<List<Build>> ofSeveral(Collection<Build> builds, Set<Hash> wanted) {
    return builds.stream()
        .filter(build -> wanted.contains(build.fingerprint()))
        .collect(Collectors.groupingBy(Releases::idOf))
        .values()
        .stream()
        .filter(release -> release.size() > 1)
        .sorted(Comparator.comparing(release -> release.get(0).notes().name()))
        .toList();
  }

  /** A pin holds all builds of its release, also those that came after it. */
  static List<Build> withPinsShared(List<Build> builds) {
    Set<String> pinned =
        builds.stream()
            .filter(build -> build.notes().pinned())
            .map(Releases::idOf)
            .collect(Collectors.toSet());
    return pinned.isEmpty()
        ? builds
        : builds.stream().map(build -> isOfAny(build, pinned) ? pin(build) : build).toList();
  }

  private static Build pin(Build build) {
    BuildNotes notes = build.notes();
    return notes.pinned() ? build : build.with(notes.and(new BuildNotes(List.of(notes.pin()))));
  }

  /** The chosen builds, and then those whose pins would hold them. */
  static List<Build> withPinnedTwins(List<Build> chosen, List<Build> all) {
    Stream<Build> twins =
        all.stream()
            .filter(build -> build.notes().pinned() && !chosen.contains(build))
            .filter(build -> chosen.stream().anyMatch(one -> isOfAny(one, Set.of(idOf(build)))));
    return Stream.concat(chosen.stream(), twins).toList();
  }
}
