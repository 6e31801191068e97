package fleetwarm.node.cli;

import fleetwarm.protocol.NodeStatus.Build;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Scope;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Hands out the places of {@code --keep-last}, so many to each service. A service's key says which
 * builds are its own. Builds of no such key share places only if all that they tell of themselves
 * agrees: the main class, and the name without its version. An error then keeps too much.
 */
final class Lineages {
  /** A number, or a commit's hash, and whatever follows that. */
  private static final String VERSION = "(?:[vV]?\\d+|\\p{XDigit}{7,})\\b.*";

  private static final Pattern STEM_AND_VERSION = Pattern.compile("(?:(.*)[-_:@/ ])?" + VERSION);

  /** These run anybody's code, so they say nothing of the service. */
  private static final Pattern CONTAINER =
      Pattern.compile(
          "(org\\.(apache|eclipse|jboss|springframework)|io\\.(quarkus|vertx|ktor)|play|clojure)\\..*");

  private record Lineage(String owner, String program, String stem) {}

  private final int places;
  private final Map<Lineage, Integer> seen = new HashMap<>();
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
    boolean hasPlace = false;
    for (Lineage lineage : lineagesOf(build, owner)) {
      hasPlace |= seen.merge(lineage, 1, Integer::sum) <= places;
      hasPlace |=
          places > 0 && lineage.stem.isEmpty() && CONTAINER.matcher(lineage.program).matches();
    }
    return hasPlace;
  }

  /** Services that run the same code with the fleet key share a build. */
  private static List<Lineage> lineagesOf(Build build, String owner) {
    if (!owner.isEmpty()) {
      return List.of(new Lineage(owner, "", ""));
    }
    String program = build.notes().textOf(Note.Kind.PROGRAM);
    List<String> names = build.notes().names().isEmpty() ? List.of("") : build.notes().names();
    return names.stream().map(name -> new Lineage("", program, stemOf(name))).distinct().toList();
  }

  /** What stands before the name's last version; all of a name that has none. */
  static String stemOf(String name) {
    Matcher matcher = STEM_AND_VERSION.matcher(name);
    return matcher.matches() ? name.substring(0, Math.max(0, matcher.end(1))) : name;
  }
}
