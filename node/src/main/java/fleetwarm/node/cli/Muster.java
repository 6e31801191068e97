package fleetwarm.node.cli;

import fleetwarm.protocol.Census;
import fleetwarm.protocol.Member;
import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.Roll;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Accounts for the instances of revoked builds, from one round of rolls after another. An instance
 * that was there at any time since the start counts until it says that it has dropped the code. It
 * does no I/O and knows no clock: times are milliseconds since the start.
 */
final class Muster {
  private static final String HUNG_UP = "has hung up, so it has ended or lost touch";

  private record Word(String state, long atMs, boolean hasDropped) {}

  private final Map<Long, Word> lastWords = new HashMap<>();
  private final Set<Long> alive = new HashSet<>();
  private final Set<Long> listed = new HashSet<>();
  private final Set<String> gaps = new TreeSet<>();
  private boolean isYoung;

  void beginRound() {
    listed.clear();
    gaps.clear();
    isYoung = false;
  }

  /** Takes all rolls of a build in this round. The build is as it was before the start. */
  void take(NodeStatus.Build build, List<Roll> rolls, List<String> problems, long askedAtMs) {
    for (Roll roll : rolls) {
      roll.instances().forEach(each -> hear(each, askedAtMs, build.notes().revoked()));
    }
    if (!areOfAllMembers(rolls)) {
      gaps.addAll(
          problems.isEmpty()
              ? List.of("--cache does not lead to all members of one cluster")
              : problems);
    }
    if (rolls.stream().anyMatch(roll -> roll.member().cluster() != 0 && !roll.isRevoked())) {
      gaps.add("a member does not have the revocation");
    }
    isYoung |= !rolls.stream().allMatch(Roll::isWhole);
  }

  private static boolean areOfAllMembers(List<Roll> rolls) {
    List<Member> members =
        rolls.stream()
            .map(Roll::member)
            .filter(member -> member.cluster() != 0)
            .distinct()
            .toList();
    return members.stream().map(Member::cluster).distinct().count() == 1
        && members.size() == members.get(0).clusterSize();
  }

  private void hear(Roll.Instance instance, long askedAtMs, boolean wasRevoked) {
    long atMs = askedAtMs - instance.silentMs();
    // A word from before a new revocation is about one that has been lifted.
    boolean hasDropped = instance.state().equals(Census.REVOKED) && (wasRevoked || atMs >= 0);
    lastWords.merge(
        instance.id(),
        new Word(instance.state(), atMs, hasDropped),
        (one, other) -> one.atMs() > other.atMs() ? one : other);
    listed.add(instance.id());
    if (instance.isConnected() || atMs >= 0) {
      alive.add(instance.id());
    }
  }

  long instances() {
    return alive.size();
  }

  long dropped() {
    return alive.stream().filter(this::hasDropped).count();
  }

  private boolean hasDropped(long id) {
    return wordOf(id).hasDropped();
  }

  private Word wordOf(long id) {
    return Objects.requireNonNull(lastWords.get(id));
  }

  /** Whether a few seconds will tell if there are more instances than it has counted. */
  boolean expectsReturns() {
    return isYoung || listed.stream().anyMatch(id -> !alive.contains(id) && !hasDropped(id));
  }

  /** Why it is not known that no instance runs the code; empty if it is. */
  List<String> doubts() {
    List<String> doubts = new ArrayList<>();
    if (dropped() < instances()) {
      doubts.add(
          "these instances have not confirmed it: "
              + unconfirmed()
              + "; restart those that hang or are of an earlier release");
    }
    if (!gaps.isEmpty()) {
      doubts.add("not every member could count its instances (" + String.join("; ", gaps) + ")");
    }
    if (expectsReturns()) {
      doubts.add("the nodes cannot tell yet whether more instances follow them");
    }
    return doubts;
  }

  private String unconfirmed() {
    Map<String, Long> byState =
        alive.stream()
            .filter(id -> !hasDropped(id))
            .collect(
                Collectors.groupingBy(
                    id -> listed.contains(id) ? wordOf(id).state() : HUNG_UP,
                    TreeMap::new,
                    Collectors.counting()));
    return byState.entrySet().stream()
        .map(state -> state.getValue() + " '" + state.getKey() + "'")
        .collect(Collectors.joining(", "));
  }
}
