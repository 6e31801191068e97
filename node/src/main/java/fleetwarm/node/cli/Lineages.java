package fleetwarm.node.cli;

import fleetwarm.protocol.NodeStatus.Build;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Scope;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Hands out the places of {@code --keep-last}. Builds share places only if all that they tell of
 * themselves agrees, so an error keeps too much: the service, the main class, and without a
 * service's key the name but for its version.
 */
final class Lineages {
  private static final String VERSION =
      "(?:v?\\d+(?:\\.\\d+)*|\\p{XDigit}{7,})(?:[-.](?:rc\\d*|snapshot))?";
  private static final Pattern STEM_AND_VERSION =
      Pattern.compile("(?:(.*)[-_:@/ ])?" + VERSION, Pattern.CASE_INSENSITIVE);

  /** Main classes that run anybody's code, and so say nothing of the service. */
  private static final Pattern CONTAINER =
      Pattern.compile(
          "(org\\.(apache|eclipse|jboss|wildfly|glassfish|springframework|codehaus|jruby|python)"
              + "|io\\.(quarkus|vertx|ktor|helidon)|com\\.(sun|ibm)|fish\\.payara|weblogic|executable"
              + "|jdk|groovy|scala|play|clojure)\\..*");

  private record Lineage(String owner, String program, String stem) {}

  private final int places;

  private final Map<Lineage, List<Build>> kept = new HashMap<>();

  private final Map<String, Integer> seenByOwner = new HashMap<>();

  Lineages(int places) {
    this.places = places;
  }

  /**
   * Call it for each build that is not pinned, the last used first. One with no code takes no
   * place, and stays until its owner has enough later builds.
   */
  boolean keeps(Build build) {
    String owner = Scope.ownerOf(build.fingerprint());
    if (build.entries() == 0) {
      return seenByOwner.getOrDefault(owner, 0) < places;
    }
    seenByOwner.merge(owner, 1, Integer::sum);
    String program = build.notes().textOf(Note.Kind.PROGRAM);
    List<String> names = build.notes().names();
    if (!owner.isEmpty() || names.isEmpty()) {
      boolean isAnybodys = owner.isEmpty() && CONTAINER.matcher(program).matches();
      return isAnybodys ? places > 0 : take(new Lineage(owner, program, ""), build, "");
    }
    // Services that run the same code with the fleet key share a build.
    boolean hasPlace = false;
    for (String name : names) {
      hasPlace |= keepsUnder(name, program, build);
    }
    return hasPlace;
  }

  private boolean keepsUnder(String name, String program, Build build) {
    String stem = stemOf(name);
    if (stem.isEmpty() && (program.isEmpty() || CONTAINER.matcher(program).matches())) {
      return places > 0;
    }
    return take(new Lineage("", program, stem), build, stem.equals(name) ? "" : name);
  }

  /** Builds that have one versioned name are no successors of each other, and share a place. */
  private boolean take(Lineage lineage, Build build, String release) {
    List<Build> holders = kept.computeIfAbsent(lineage, first -> new ArrayList<>());
    return holders.contains(build)
        || holders.stream().anyMatch(holder -> holder.notes().names().contains(release))
        || (holders.size() < places && holders.add(build));
  }

  /** What stands before the version at the name's end; all of a name that has none. */
  static String stemOf(String name) {
    Matcher matcher = STEM_AND_VERSION.matcher(name);
    return matcher.matches() ? name.substring(0, Math.max(0, matcher.end(1))) : name;
  }
}
