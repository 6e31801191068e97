package fleetwarm.node.cli;

import fleetwarm.node.store.Release;
import fleetwarm.protocol.BuildName;
import fleetwarm.protocol.BuildNotes;
import fleetwarm.protocol.NodeStatus.Build;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Scope;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Hands out the places of each service's last releases. Builds compete only if they say that they
 * are of one service, by their key or by their name but for its version, and share a main class.
 * One that does not say is kept. A framework's {@link Launchers launcher} tells no program, so only
 * their names put such builds together.
 */
final class Lineages {
  /** {@code isKnown} says whether the rest surely tells one program of one service. */
  private record Lineage(String owner, String program, String stem, boolean isKnown) {}

  private static final Pattern LIKE_A_VERSION = Pattern.compile("[-_:@ ]v?\\d[^/]*$");

  /** No stem, or that of a branch or a stage. */
  private static final Pattern ANYBODYS =
      Pattern.compile(
          "|main|master|trunk|head|dev|develop|latest|nightly|snapshot|stable|release|build|default"
              + "|test|qa|staging|canary|prod|production",
          Pattern.CASE_INSENSITIVE);

  /** A year, a long number or a commit, which no service's name has. */
  private static final Pattern PART_OF_A_VERSION =
      Pattern.compile("[-_:@ ](20\\d\\d|\\d{6,}|(?=[a-f]*\\d)\\p{XDigit}{7,})([-_.][^/]*)?$");

  private final boolean isOneService;
  private final long lastGapEpochMs;

  private final Map<Lineage, List<Build>> kept = new HashMap<>();

  private final Map<String, Integer> seenByOwner = new HashMap<>();

  /** {@code isOneService} is the operator's word for the builds that do not say whose they are. */
  Lineages(boolean isOneService) {
    this(isOneService, 0);
  }

  /** A build last used before the gap takes no place, as any other may have been used later. */
  Lineages(boolean isOneService, long lastGapEpochMs) {
    this.lastGapEpochMs = lastGapEpochMs;
    this.isOneService = isOneService;
  }

  /** The services that a build is of; none if it, or one of its names, does not say. */
  static List<String> servicesOf(Build build) {
    List<String> services =
        Scope.ownerOf(build.fingerprint()).isEmpty()
            ? build.notes().names().stream().map(BuildName::stemOf).distinct().toList()
            : List.of(build.service());
    return services.contains("") ? List.of() : services;
  }

  /** {@code more} is another way to tell, or the empty string. */
  static void warnOfUnknown(List<Build> builds, String more, PrintWriter err) {
    long unknown =
        builds.stream()
            .filter(
                build ->
                    build.entries() > 0
                        && lineagesOf(build).stream().anyMatch(each -> isAlone(build, each)))
            .filter(build -> !OldAotCaches.include(build))
            .count();
    if (unknown > 0) {
      err.printf(
          "Warning: builds that do not say which service they are of are kept (%d). Give services"
              + " their own keys, or names such as pay-1.4.0%s. A service that a framework's"
              + " launcher starts needs such a name.%n",
          unknown, more);
    }
  }

  /** A version of a form that is not known stays in the stem, so no later release has that stem. */
  private static boolean isAlone(Build build, Lineage lineage) {
    return !lineage.isKnown()
        || PART_OF_A_VERSION.matcher(lineage.stem()).find()
        || (build.notes().names().contains(lineage.stem())
            && LIKE_A_VERSION.matcher(lineage.stem()).find());
  }

  /** The empty string stands for a main class that is not known. */
  static List<String> programsOf(Build build) {
    return build.notes().programs().isEmpty() ? List.of("") : build.notes().programs();
  }

  /**
   * Call it for each build that is not pinned, the last used first. One with no code takes no
   * place, and stays until its owner has enough later builds.
   */
  boolean keeps(Build build, int places) {
    String owner = Scope.ownerOf(build.fingerprint());
    if (build.entries() == 0) {
      return seenByOwner.getOrDefault(owner, 0) < places;
    } else if (build.lastSeenInUseEpochMs() < lastGapEpochMs) {
      return wouldKeep(build, places);
    }
    seenByOwner.merge(owner, 1, Integer::sum);
    boolean isKept = wouldKeep(build, places);
    for (Lineage lineage : lineagesOf(build)) {
      List<Build> holders = kept.computeIfAbsent(lineage, first -> new ArrayList<>());
      if ((isOneService || lineage.isKnown())
          && holders.size() < places
          && !hasTwin(build, lineage)) {
        holders.add(build);
      }
    }
    return isKept;
  }

  /** The same for a build with code, which takes no place by this. */
  boolean wouldKeep(Build build, int places) {
    boolean mayHaveMorePrograms = programsOf(build).size() >= BuildNotes.mostOf(Note.Kind.PROGRAM);
    return (mayHaveMorePrograms && places > 0)
        || lineagesOf(build).stream()
            .anyMatch(lineage -> holdersOf(lineage).size() < places || hasTwin(build, lineage));
  }

  /** Programs of one jar share a build. With the fleet key, so do services with the same code. */
  private static List<Lineage> lineagesOf(Build build) {
    String owner = Scope.ownerOf(build.fingerprint());
    List<String> names = build.notes().names();
    Set<Lineage> lineages = new LinkedHashSet<>();
    for (String program : programsOf(build)) {
      boolean isLauncher = Launchers.include(program);
      if (!owner.isEmpty() && !isLauncher) {
        lineages.add(new Lineage(owner, program, "", /* isKnown= */ true));
        continue;
      }
      for (String name : names.isEmpty() ? List.of("") : names) {
        String stem = BuildName.stemOf(name);
        boolean isKnown =
            isLauncher ? BuildName.namesAService(name) : !ANYBODYS.matcher(stem).matches();
        lineages.add(new Lineage(owner, program, stem, isKnown));
      }
    }
    return List.copyOf(lineages);
  }

  private List<Build> holdersOf(Lineage lineage) {
    return kept.getOrDefault(lineage, List.of());
  }

  /** The builds of one release are no successors of each other, and share a place. */
  private boolean hasTwin(Build build, Lineage lineage) {
    Release release = Release.of(build);
    return holdersOf(lineage).stream()
        .anyMatch(
            holder ->
                release.isThatOf(Release.of(holder))
                    || mayHaveOneVersion(build.notes(), holder.notes())
                    || (Launchers.include(lineage.program()) && areOfOneImage(build, holder)));
  }

  /** Their codes may be two programs. */
  private static boolean areOfOneImage(Build one, Build other) {
    return one.notes().names().stream()
        .filter(other.notes().names()::contains)
        .anyMatch(BuildName::isGivenOnce);
  }

  /** Where a code is not known, a name with a number is not given to one release after another. */
  private static boolean mayHaveOneVersion(BuildNotes one, BuildNotes other) {
    return (one.code().isEmpty() || other.code().isEmpty())
        && one.names().stream()
            .filter(other.names()::contains)
            .anyMatch(
                name -> BuildName.hasVersion(name) || name.chars().anyMatch(Character::isDigit));
  }
}
