package fleetwarm.node.serve;

import static java.util.stream.Collectors.toMap;

import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Census;
import fleetwarm.protocol.Confirmations;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Heartbeat;
import fleetwarm.protocol.Scope;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * When each instance last said that it runs none of its revoked build's code. It knows an instance
 * by its id, since a proxy may close its connection after each poll.
 *
 * <p>Only a tool that counts needs to hear that each second. At other times it holds the polls, so
 * that such an instance costs what an idle follower does. Any thread may call it.
 */
final class ConfirmationBook {
  /** For each service, so that none can crowd out another. */
  private static final int MOST = 100_000;

  private record Instance(Hash fingerprint, long id) {}

  private final Map<String, Map<Instance, Long>> byOwner = new ConcurrentHashMap<>();

  /** The limit on unanswered polls bounds these. */
  private final Map<Hash, List<Poll>> held = new HashMap<>();

  /** When a tool last asked about each revoked build. */
  private final Map<Hash, Long> countedAtMs = new ConcurrentHashMap<>();

  /** Takes a long poll whose instance has dropped the code, and returns whether it has. */
  boolean hold(Poll poll) {
    return poll.follow().state().equals(Census.REVOKED)
        && Heartbeat.mostFor(poll.follow()) > 0
        && holdUnlessCounted(poll.follow().fingerprint(), poll);
  }

  private synchronized boolean holdUnlessCounted(Hash build, Poll poll) {
    return !countedAtMs.containsKey(build)
        && held.computeIfAbsent(build, first -> new ArrayList<>()).add(poll);
  }

  /** Has a revoked build's instances confirm again, and each second for a while. */
  synchronized void count(Hash build, long nowMs) {
    countedAtMs.put(build, nowMs);
    held.getOrDefault(build, List.of()).forEach(ConfirmationBook::answer);
    held.remove(build);
  }

  Set<Hash> counted() {
    return Set.copyOf(countedAtMs.keySet());
  }

  /** Call it at each heartbeat. A node that is out of touch lets its instances look for another. */
  synchronized void heartbeat(boolean isInTouch, long nowMs) {
    countedAtMs.values().removeIf(atMs -> !isRecent(atMs, nowMs));
    held.values().forEach(polls -> polls.removeIf(poll -> !keep(poll, isInTouch, nowMs)));
    held.values().removeIf(List::isEmpty);
  }

  private static boolean keep(Poll poll, boolean isInTouch, long nowMs) {
    boolean stays =
        isInTouch
            && !poll.reply().isAbandoned()
            && nowMs + Heartbeat.INTERVAL_MS < poll.deadlineMs();
    if (stays) {
      poll.heartbeat();
    } else {
      answer(poll);
    }
    return stays;
  }

  private static void answer(Poll poll) {
    poll.reply().answer(Answer.Segments.revoked(poll.follow().cursor()));
  }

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
