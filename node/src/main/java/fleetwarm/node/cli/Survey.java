package fleetwarm.node.cli;

import fleetwarm.client.CacheAdmin.NodeAnswer;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.NodeStatus.Build;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** What the nodes said of themselves, taken together. */
record Survey(List<NodeAnswer> answers) {
  List<NodeStatus> statuses() {
    return answers.stream().map(NodeAnswer::status).filter(Objects::nonNull).toList();
  }

  /** Whether some ready node is in touch with a majority of its cluster, counting itself. */
  boolean isServing() {
    return statuses().stream()
        .filter(NodeStatus::ready)
        .anyMatch(
            node ->
                1 + node.peers().stream().filter(NodeStatus.Peer::reachable).count()
                    >= node.member().majority());
  }

  /** Whether distinct ready members of one cluster, a majority of it, have answered. */
  boolean hasMajority() {
    return statuses().stream()
        .filter(NodeStatus::ready)
        .map(NodeStatus::member)
        .distinct()
        .collect(Collectors.groupingBy(member -> member.cluster()))
        .values()
        .stream()
        .anyMatch(members -> members.size() >= members.get(0).majority());
  }

  /** Each build as the node with the most of it has it, the last used first. */
  List<Build> builds() {
    Map<Hash, Build> builds = new HashMap<>();
    for (NodeStatus status : statuses()) {
      status.builds().forEach(build -> builds.merge(build.fingerprint(), build, Survey::merge));
    }
    return builds.values().stream()
        .sorted(
            Comparator.comparingLong(Build::lastUsedEpochMs)
                .reversed()
                .thenComparing(Build::fingerprint))
        .toList();
  }

  /** The latest use counts, so a node whose clock is behind cannot get a build retired. */
  private static Build merge(Build one, Build other) {
    if (one.epoch() != other.epoch()) {
      return one.epoch() > other.epoch() ? one : other;
    }
    return new Build(
        one.fingerprint(),
        one.epoch(),
        Math.max(one.entries(), other.entries()),
        Math.max(one.bytes(), other.bytes()),
        Math.max(one.lastUsedEpochMs(), other.lastUsedEpochMs()));
  }
}
