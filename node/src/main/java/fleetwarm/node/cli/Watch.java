package fleetwarm.node.cli;

import fleetwarm.client.admin.CacheAdmin;
import fleetwarm.client.admin.CacheAdmin.Attendees;
import fleetwarm.node.serve.Cohorts;
import fleetwarm.protocol.Census;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Member;
import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.Presence;
import fleetwarm.protocol.Request.AskPresence;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What a tool's looks at the nodes have shown of which cohorts run. Not to be seen proves nothing:
 * a cohort has ended only if every member can vouch for that.
 */
final class Watch {
  /** Instances that have reached no other node in so long are lost with their own. */
  static final long LOST_MS = 300_000;

  /** Nodes of 160ad050 do not tell their followers' cohorts. */
  private static final String ANY = "any";

  private record Sighting(String cohort, long atMs) {}

  /** By build, and then by the cohort's tag. */
  private final Map<Hash, Map<String, Sighting>> seen = new HashMap<>();

  /** Since when each has answered every look as ready. */
  private final Map<Member, Long> heardSinceMs = new HashMap<>();

  /** For how long a majority has. */
  private long watchedMs = -1;

  private long lookedAtMs;
  private boolean areAllSteady;

  void look(CacheAdmin admin, Survey survey, AskPresence asked) throws InterruptedException {
    see(survey, admin.presence(survey.answering(), asked), System.nanoTime() / 1_000_000);
  }

  void see(Survey survey, Attendees told, long nowMs) {
    Map<Member, Long> steadyMs = new HashMap<>();
    for (Presence presence : told.presences()) {
      steadyMs.put(presence.member(), presence.steadyMs());
      for (Presence.Cohort cohort : presence.cohorts()) {
        note(cohort.build(), Cohorts.tagOf(cohort.name()), cohort.name(), nowMs - cohort.agoMs());
      }
    }
    for (Census census : told.ofEarlierNodes()) {
      steadyMs.put(census.member(), nowMs - heardSinceMs.getOrDefault(census.member(), nowMs));
      census.groups().forEach(group -> note(group.fingerprint(), ANY, "", nowMs));
    }
    seen.values()
        .forEach(its -> its.values().removeIf(each -> nowMs - each.atMs >= Presence.MEMORY_MS));
    seen.values().removeIf(Map::isEmpty);
    List<NodeStatus> ready =
        NodeStatus.ofOneCluster(survey.statuses()).stream().filter(NodeStatus::confirmed).toList();
    steadyMs.keySet().retainAll(ready.stream().map(NodeStatus::member).toList());
    judgeMembers(ready, steadyMs, nowMs);
  }

  private void note(Hash build, String tag, String cohort, long atMs) {
    seen.computeIfAbsent(build, first -> new HashMap<>())
        .merge(tag, new Sighting(cohort, atMs), (old, last) -> old.atMs > atMs ? old : last);
  }

  private void judgeMembers(List<NodeStatus> ready, Map<Member, Long> steadyMs, long nowMs) {
    heardSinceMs.keySet().retainAll(steadyMs.keySet());
    steadyMs.keySet().forEach(member -> heardSinceMs.putIfAbsent(member, nowMs));
    boolean hasMajority = !ready.isEmpty() && steadyMs.size() >= ready.get(0).member().majority();
    watchedMs = !hasMajority ? -1 : watchedMs < 0 ? 0 : watchedMs + nowMs - lookedAtMs;
    lookedAtMs = nowMs;
    long steady = steadyMs.values().stream().filter(ms -> ms >= Presence.MEMORY_MS).count();
    long lost = longLostPeersOf(ready);
    areAllSteady = hasMajority && steady + lost >= ready.get(0).member().clusterSize();
  }

  /** A node that has not heard a peer since its own start cannot tell how long that is gone. */
  private static long longLostPeersOf(List<NodeStatus> nodes) {
    Map<String, Long> lagsMs = new HashMap<>();
    nodes.stream()
        .flatMap(node -> node.peers().stream())
        .filter(peer -> peer.lagMs() >= 0)
        .forEach(peer -> lagsMs.merge(peer.name(), peer.lagMs(), Math::min));
    return lagsMs.values().stream().filter(lagMs -> lagMs >= LOST_MS).count();
  }

  /** Whether the last look has read all that is saved. */
  boolean hasMajority() {
    return watchedMs >= 0;
  }

  /** Whether each instance that reaches a majority has been seen. */
  boolean isComplete() {
    return areAllSteady || watchedMs >= Presence.MEMORY_MS;
  }

  /** Whether a cohort that has not been seen has ended, and is not just behind a missing node. */
  boolean knowsWhatHasEnded() {
    return areAllSteady || watchedMs >= LOST_MS;
  }

  /** Those that have been seen lately. */
  Set<Hash> builds() {
    return seen.keySet();
  }

  /** The tags of a build's cohorts that have been seen lately. */
  Set<String> seenOf(Hash build, Cohorts stored) {
    Set<String> tags = new HashSet<>(seen.getOrDefault(build, Map.of()).keySet());
    if (tags.remove(ANY)) {
      tags.addAll(stored.tags());
    }
    return tags;
  }

  /** The same, with those that may be running unseen. */
  Set<String> mayRun(Hash build, Cohorts stored) {
    Set<String> tags = seenOf(build, stored);
    if (!knowsWhatHasEnded()) {
      tags.addAll(stored.tags());
    }
    if (!tags.isEmpty()) {
      tags.addAll(stored.required());
    }
    return tags;
  }

  /** Empty if it has none, or has not been seen. */
  String nameOf(Hash build, String tag) {
    Sighting sighting = seen.getOrDefault(build, Map.of()).get(tag);
    return sighting == null ? "" : sighting.cohort;
  }
}
