package fleetwarm.node.cli;

import fleetwarm.protocol.Census;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Member;
import fleetwarm.protocol.NodeStatus.Build;
import fleetwarm.protocol.Scope;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The running instances of one build, at all nodes that answered. */
record Fleet(Hash fingerprint, Map<String, Long> byState) {
  /** Why so many instances are not warm. */
  record Reason(String reason, long instances) {}

  /** The largest first. A node that is named twice counts once. */
  static List<Fleet> of(List<Census> censuses) {
    Map<Hash, Fleet> fleets = new HashMap<>();
    Set<Member> counted = new HashSet<>();
    for (Census census : censuses) {
      if (counted.add(census.member())) {
        for (Census.Group group : census.groups()) {
          fleets
              .computeIfAbsent(group.fingerprint(), build -> new Fleet(build, new HashMap<>()))
              .byState
              .merge(group.state(), (long) group.instances(), Long::sum);
        }
      }
    }
    return fleets.values().stream()
        .sorted(
            Comparator.comparingLong(Fleet::instances).reversed().thenComparing(Fleet::fingerprint))
        .toList();
  }

  long instances() {
    return byState.values().stream().mapToLong(Long::longValue).sum();
  }

  /**
   * How many of its instances tell this name, which a build with no code does not have yet. It is 0
   * for one of the named builds, and for another service's.
   */
  long namesakesOf(String name, List<Build> named) {
    String owner = Scope.ownerOf(fingerprint);
    if (named.stream().anyMatch(build -> build.fingerprint().equals(fingerprint))
        || named.stream().noneMatch(build -> Scope.ownerOf(build.fingerprint()).equals(owner))) {
      return 0;
    }
    return byState.entrySet().stream()
        .filter(state -> state.getKey().contains(Census.naming(name)))
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  long warm() {
    return byState.getOrDefault(Census.WARM, 0L);
  }

  /** The most common first. */
  List<Reason> reasons() {
    return byState.entrySet().stream()
        .filter(state -> !state.getKey().equals(Census.WARM))
        .map(
            state ->
                new Reason(
                    state.getKey().isEmpty() ? "not reported" : state.getKey(), state.getValue()))
        .sorted(
            Comparator.comparingLong(Reason::instances).reversed().thenComparing(Reason::reason))
        .toList();
  }
}
