package fleetwarm.hotspot.forge;

import java.util.Set;
import java.util.TreeSet;

/**
 * Lists the kinds of safeguard that a build's entries have. Arguments: CACHE FINGERPRINT, and
 * "facts" or "patches".
 */
public final class Census {
  private Census() {}

  public static void main(String[] arguments) throws Exception {
    Set<String> kinds = new TreeSet<>();
    for (Copy entry : Pack.latest(arguments[0], arguments[1]).values()) {
      kinds.addAll(arguments[2].equals("facts") ? entry.kindsOfFact() : entry.kindsOfPatch());
    }
    kinds.forEach(System.out::println);
  }
}
