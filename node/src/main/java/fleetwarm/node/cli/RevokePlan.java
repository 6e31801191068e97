package fleetwarm.node.cli;

import fleetwarm.node.store.Release;
import fleetwarm.node.store.StandIns;
import fleetwarm.protocol.BuildName;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.NodeStatus.Build;
import fleetwarm.protocol.Scope;
import fleetwarm.protocol.Traits;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a {@code revoke} takes: the builds that a name or a fingerprint means, and their releases.
 */
record RevokePlan(String wanted, List<Build> builds) {
  /** Builds with different code are taken together only if they are surely one program's. */
  static RevokePlan of(Survey survey, String wanted) throws IOException {
    NodeStatus.checkOneService(survey.named(wanted), wanted);
    List<Build> builds = survey.meant(wanted);
    long programs = builds.stream().flatMap(build -> programsOf(build).limit(1)).distinct().count();
    if (programs > 1 || !builds.stream().allMatch(build -> tellsItsProgram(wanted, build))) {
      Survey.checkOneRelease(builds, wanted);
    }
    return new RevokePlan(wanted, builds);
  }

  private static boolean tellsItsProgram(String name, Build build) {
    return build.notes().names().contains(name)
        && (BuildName.namesAService(name)
            || (!Scope.ownerOf(build.fingerprint()).isEmpty()
                && (build.entries() == 0 || programsOf(build).findAny().isPresent())
                && programsOf(build).noneMatch(Launchers::include)));
  }

  private static Stream<String> programsOf(Build build) {
    return build.notes().programs().stream().filter(main -> !main.isEmpty());
  }

  /** They stand for all builds of the releases, also for later ones. */
  Set<Hash> standIns() {
    return telling().stream()
        .flatMap(build -> standInsOf(build, keysMeantIn(build)))
        .collect(Collectors.toSet());
  }

  /** A build with no code yet is taken for one of the releases that have some. */
  private List<Build> telling() {
    List<Build> withCode =
        builds.stream().filter(build -> !Release.of(build).hasOnlyAName()).toList();
    return withCode.isEmpty() ? builds : withCode;
  }

  /** Only a fingerprint can mean a release that has no name. */
  private List<String> keysMeantIn(Build build) {
    if (isNamed(build)) {
      return Release.of(build).keysNamed(wanted);
    }
    Stream<String> beforeARetire =
        build.notes().formerReleases().stream()
            .filter(key -> !key.isEmpty() && !Traits.isNamed(key));
    return Stream.concat(Release.of(build).keysNamed("").stream(), beforeARetire).toList();
  }

  private boolean isNamed(Build build) {
    return build.notes().names().contains(wanted);
  }

  /** The other builds that are of those releases, or were before a retire. */
  List<Build> missedIn(Survey all) {
    Set<Hash> revoked = standIns();
    return all.builds().stream()
        .filter(build -> !isAmong(builds, build))
        .filter(
            build ->
                Stream.concat(
                        Release.of(build).standIns().stream(),
                        standInsOf(build, build.notes().formerReleases()))
                    .anyMatch(revoked::contains))
        .toList();
  }

  /**
   * Throws if the name was to cover later builds, and nothing can tell those. An embedder that
   * tells no traits has only its fingerprint for its code, so each such build is a release.
   */
  void checkLaterBuilds() throws IOException {
    for (Build build : telling()) {
      boolean isARelease = build.entries() > 0 && programsOf(build).findAny().isEmpty();
      if (isNamed(build) && keysMeantIn(build).isEmpty() && !isARelease) {
        throw new IOException(
            "the revocation is saved, but neither its code nor its name tells the release of %s, so it covers no later builds; revoke those as they come"
                .formatted(Survey.title(build)));
      }
    }
  }

  static boolean isAmong(List<Build> builds, Build build) {
    return builds.stream().anyMatch(each -> each.fingerprint().equals(build.fingerprint()));
  }

  private static Stream<Hash> standInsOf(Build build, List<String> keys) {
    return keys.stream().map(key -> StandIns.of(build.fingerprint(), key));
  }
}
