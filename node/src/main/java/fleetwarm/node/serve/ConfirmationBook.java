package fleetwarm.node.serve;

import static java.util.stream.Collectors.toMap;

import fleetwarm.protocol.Confirmations;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Scope;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * When each instance last said that it runs none of its revoked build's code. It knows an instance
 * by its id, since a proxy may close its connection after each poll. Any thread may call it.
 */
final class ConfirmationBook {
  /** For each service, so that none can crowd out another. */
  private static final int MOST = 100_000;

  private record Instance(Hash fingerprint, long id) {}

  private final Map<String, Map<Instance, Long>> byOwner = new ConcurrentHashMap<>();

  void note(Hash fingerprint, long id, long nowMs) {
    Map<Instance, Long> heardAtMs =
        byOwner.computeIfAbsent(Scope.ownerOf(fingerprint), first -> new ConcurrentHashMap<>());
    Instance instance = new Instance(fingerprint, id);
    if (heardAtMs.size() < MOST || heardAtMs.containsKey(instance)) {
      heardAtMs.put(instance, nowMs);
    }
  }

  /** The build's instances that have confirmed lately; see {@link Confirmations#agesMs}. */
  Map<Long, Long> of(Hash fingerprint, long nowMs) {
    return byOwner.getOrDefault(Scope.ownerOf(fingerprint), Map.of()).entrySet().stream()
        .filter(each -> each.getKey().fingerprint().equals(fingerprint))
        .filter(each -> isRecent(each.getValue(), nowMs))
        .collect(toMap(each -> each.getKey().id(), each -> Math.max(0, nowMs - each.getValue())));
  }

  /** Call it every second. */
  void forgetOld(long nowMs) {
    byOwner.values().forEach(times -> times.values().removeIf(atMs -> !isRecent(atMs, nowMs)));
  }

  private static boolean isRecent(long atMs, long nowMs) {
    return nowMs - atMs < Confirmations.LIFE_MS;
  }
}
