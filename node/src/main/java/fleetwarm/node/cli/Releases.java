package fleetwarm.node.cli;

import fleetwarm.node.store.Release;
import fleetwarm.protocol.BuildNotes;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.NodeStatus.Build;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Sorts the builds of a survey by their {@link Release}s. */
final class Releases {
  private Releases() {}

  /** Whether it has no code yet, and neither its key nor its name tells its service. */
  static boolean mayBeAnybodys(Build build) {
    return Release.of(build).hasOnlyAName()
        && !Release.tellsService(build.fingerprint(), build.notes().name());
  }

  /** Whether all have the name, and one code under it by their digests. */
  static boolean areOne(List<Build> builds, String name) {
    Release first = Release.of(builds.get(0));
    return !first.code().isEmpty()
        && builds.stream()
            .allMatch(
                build -> build.notes().names().contains(name) && first.isThatOf(Release.of(build)));
  }

  /** The releases that have several of the wanted builds, each with those, by name. */
  static List<List<Build>> ofSeveral(Collection<Build> builds, Set<Hash> wanted) {
    return builds.stream()
        .filter(build -> wanted.contains(build.fingerprint()))
        .collect(Collectors.groupingBy(build -> Release.of(build).id()))
        .values()
        .stream()
        .filter(release -> release.size() > 1)
        .sorted(Comparator.comparing(Releases::titleOf))
        .toList();
  }

  static String titleOf(List<Build> release) {
    Build first = release.get(0);
    return first.notes().name().isEmpty()
        ? "the code " + Release.of(first).code()
        : first.notes().name();
  }

  /** The builds, in which all that one of the pinned holds are pinned too. */
  static List<Build> withPinsShared(List<Build> builds, List<Build> pinned) {
    List<Release> held = pinned.stream().map(Release::of).toList();
    return held.isEmpty() ? builds : builds.stream().map(build -> share(held, build)).toList();
  }

  private static Build share(List<Release> held, Build build) {
    BuildNotes notes = build.notes();
    Release release = Release.of(build);
    return notes.pinned() || held.stream().noneMatch(each -> each.mayHold(release))
        ? build
        : build.with(notes.and(new BuildNotes(List.of(notes.pin()))));
  }

  /** The chosen builds, and then all that are of their releases and of no other. */
  static List<Build> withTwins(List<Build> chosen, List<Build> all) {
    List<Release> releases = chosen.stream().map(Release::of).toList();
    Stream<Build> twins =
        all.stream().filter(build -> releases.stream().anyMatch(Release.of(build)::isOnlyThatOf));
    return Stream.concat(chosen.stream(), twins).distinct().toList();
  }

  /** Those of the pinned that are not chosen, and hold one that is. */
  static List<Build> holdersOf(List<Build> chosen, List<Build> pinned) {
    List<Release> releases = chosen.stream().map(Release::of).toList();
    return pinned.stream()
        .filter(build -> !chosen.contains(build))
        .filter(build -> releases.stream().anyMatch(Release.of(build)::mayHold))
        .toList();
  }
}
