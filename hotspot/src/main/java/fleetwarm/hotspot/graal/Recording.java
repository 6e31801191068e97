package fleetwarm.hotspot.graal;

import fleetwarm.claims.Claim;
import fleetwarm.hotspot.names.World;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import jdk.vm.ci.meta.ResolvedJavaMethod;

/**
 * The claims of one compile. Graal reads many methods that it then does not inline, so each claim
 * is noted under the method that was being read, and counts only if that method ends up in the
 * code.
 */
final class Recording {
  private final Set<Claim<World>> general = new LinkedHashSet<>();
  private final Map<ResolvedJavaMethod, Set<Claim<World>>> byMethod = new HashMap<>();
  private final ArrayDeque<Set<Claim<World>>> open = new ArrayDeque<>();

  synchronized void claim(Claim<World> claim) {
    Objects.requireNonNullElse(open.peek(), general).add(claim);
  }

  /** Notes all claims that {@code reading} makes under the method. */
  void within(ResolvedJavaMethod method, Runnable reading) {
    open.push(byMethod.computeIfAbsent(method, m -> new LinkedHashSet<>()));
    try {
      reading.run();
    } finally {
      open.pop();
    }
  }

  /** The claims that were made outside any method. */
  synchronized List<Claim<World>> general() {
    return List.copyOf(general);
  }

  Set<Claim<World>> of(ResolvedJavaMethod method) {
    return byMethod.getOrDefault(method, Set.of());
  }
}
