package fleetwarm.hotspot.forge;

import fleetwarm.client.CacheClient;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * Publishes one build's entries under another's fingerprint, for the lab's tests of what claims and
 * patches are good for. Arguments: CACHE FROM TO, then any number of METHOD or METHOD=KIND. It
 * copies only entries whose routine starts with a METHOD, and leaves that KIND of safeguard out.
 */
public final class Forger {
  private static final long SAVE_MS = 30_000;

  private Forger() {}

  public static void main(String[] arguments) throws Exception {
    Map<String, Copy> pack = Pack.latest(arguments[0], arguments[1]);
    try (CacheClient to =
        CacheClient.startWithoutReceiving(Pack.config(arguments[0], arguments[2]))) {
      for (int i = 3; i < arguments.length; i++) {
        copy(pack, arguments[i].split("=", -1), to);
      }
      String problem = to.save(SAVE_MS);
      if (!problem.isEmpty()) {
        throw new IOException(problem);
      }
    }
  }

  private static void copy(Map<String, Copy> pack, String[] order, CacheClient to) {
    List<Copy> entries =
        pack.values().stream().filter(entry -> entry.routine.startsWith(order[0])).toList();
    if (entries.isEmpty()) {
      throw new IllegalArgumentException("there is no entry for " + order[0]);
    }
    for (Copy entry : entries) {
      for (String kind : Arrays.copyOfRange(order, 1, order.length)) {
        entry.drop(kind);
      }
      to.publish(entry.routine, 1, entry.payload(), List.of(entry.encodedClaims()));
    }
  }
}
