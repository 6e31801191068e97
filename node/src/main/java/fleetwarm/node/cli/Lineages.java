package fleetwarm.node.cli;

import fleetwarm.protocol.BuildName;
import fleetwarm.protocol.NodeStatus.Build;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Scope;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Hands out the places of each service's last builds. Builds share places only if they say that
 * they are of one service, by their key or by their name but for its version, and have one main
 * class. One that does not say is kept.
 */
final class Lineages {
  private record Lineage(String owner, String program, String stem) {}

  private final boolean isOneService;

  private final Map<Lineage, List<Build>> kept = new HashMap<>();

  private final Map<String, Integer> seenByOwner = new HashMap<>();

  /** {@code isOneService} is the operator's word for the builds that do not say whose they are. */
  Lineages(boolean isOneService) {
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
            .filter(build -> build.entries() > 0 && servicesOf(build).isEmpty())
            .filter(build -> !Attachments.isAttachment(build))
            .count();
    if (unknown > 0) {
      err.printf(
          "Warning: builds that do not say which service they are of are kept (%d). Give services"
              + " their own keys, or names such as pay-1.4.0%s.%n",
          unknown, more);
    }
  }

  /**
   * Call it for each build that is not pinned, the last used first. One with no code takes no
   * place, and stays until its owner has enough later builds.
   */
  boolean keeps(Build build, int places) {
    String owner = Scope.ownerOf(build.fingerprint());
    if (build.entries() == 0) {
      return seenByOwner.getOrDefault(owner, 0) < places;
    }
    seenByOwner.merge(owner, 1, Integer::sum);
    String program = build.notes().textOf(Note.Kind.PROGRAM);
    List<String> names = build.notes().names();
    if (!owner.isEmpty() || names.isEmpty()) {
      boolean isUnknown = owner.isEmpty() && !isOneService;
      String release = names.isEmpty() ? "" : releaseOf(names.get(0));
      return isUnknown ? places > 0 : take(new Lineage(owner, program, ""), build, release, places);
    }
    // Services that run the same code with the fleet key share a build.
    boolean hasPlace = false;
    for (String name : names) {
      hasPlace |= keepsUnder(name, program, build, places);
    }
    return hasPlace;
  }

  private boolean keepsUnder(String name, String program, Build build, int places) {
    String stem = BuildName.stemOf(name);
    if (stem.isEmpty() && !isOneService) {
      return places > 0;
    }
    return take(new Lineage("", program, stem), build, releaseOf(name), places);
  }

  /** A name with no version, such as a branch's, is given to one release after another. */
  private static String releaseOf(String name) {
    return BuildName.stemOf(name).equals(name) ? "" : name;
  }

  /** Builds that have one versioned name are no successors of each other, and share a place. */
  private boolean take(Lineage lineage, Build build, String release, int places) {
    List<Build> holders = kept.computeIfAbsent(lineage, first -> new ArrayList<>());
    return holders.contains(build)
        || holders.stream().anyMatch(holder -> holder.notes().names().contains(release))
        || (holders.size() < places && holders.add(build));
  }
}
