package fleetwarm.node.cli;

import fleetwarm.protocol.BuildNotes;
import fleetwarm.protocol.Census;
import fleetwarm.protocol.Member;
import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Roll;
import fleetwarm.protocol.Roll.Contact;
import io.netty.util.NetUtil;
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
import java.util.stream.Stream;

/**
 * Accounts for the instances of revoked builds, from one round of rolls after another. An instance
 * that was there at any time since the start counts until it says that it has dropped the code. So
 * does one that fell silent before. It does no I/O and knows no clock: times are milliseconds since
 * the start.
 */
final class Muster {
  private static final String HUNG_UP = "has hung up, so it has ended or lost touch";

  private static final String LOST =
      "has fallen silent within the last hour, and was not seen to end";
  private static final String MAY_KEEP =
      "may embed release 5a990681, whose KeyedCache confirms a drop but keeps the code";

  private record Word(
      String state, long atMs, boolean hasDropped, Contact contact, String host, long number) {
    boolean isAfter(Word other) {
      return number != other.number ? number > other.number : atMs > other.atMs;
    }
  }

  private final Map<Long, Word> lastWords = new HashMap<>();
  private final Set<Long> heardInRound = new HashSet<>();
  private final Set<Long> alive = new HashSet<>();
  private final Set<Long> listed = new HashSet<>();
  private final Set<String> gaps = new TreeSet<>();
  private final Set<Long> saidGoodbye = new HashSet<>();
  private final Set<String> endedHosts;
  private boolean isYoung;
  private long nowMs;

  /** Takes the addresses at which, by the operator's word, all silent instances have ended. */
  Muster(List<String> endedHosts) {
    this.endedHosts = endedHosts.stream().map(Muster::canonical).collect(Collectors.toSet());
  }

  private static String canonical(String host) {
    byte[] address = NetUtil.createByteArrayFromIpAddressString(host);
    return address == null ? host : NetUtil.bytesToIpAddress(address);
  }

  void beginRound() {
    listed.clear();
    heardInRound.clear();
    gaps.clear();
    isYoung = false;
  }

  /** Takes all rolls of a build in this round. The build is as it was before the start. */
  void take(NodeStatus.Build build, List<Roll> rolls, List<String> problems, long askedAtMs) {
    nowMs = askedAtMs;
    for (Roll roll : rolls) {
      roll.instances().forEach(each -> hear(each, askedAtMs, build.notes()));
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

  private void hear(Roll.Instance instance, long askedAtMs, BuildNotes notes) {
    long atMs = askedAtMs - instance.silentMs();
    String state = stateOf(instance, notes);
    // A word from before a new revocation is about one that has been lifted.
    boolean hasDropped = state.equals(Census.REVOKED) && (notes.revoked() || atMs >= 0);
    // Each round dates the same word a little differently, so only the words of one round compete.
    if (heardInRound.add(instance.id())) {
      lastWords.remove(instance.id());
    }
    lastWords.merge(
        instance.id(),
        new Word(
            state,
            atMs,
            hasDropped,
            instance.contact(),
            canonical(instance.host()),
            instance.number()),
        (one, other) -> one.isAfter(other) ? one : other);
    if (state.equals(Census.ENDING)) {
      saidGoodbye.add(instance.id());
    }
    if (instance.contact() == Contact.CONNECTED || instance.contact() == Contact.HUNG_UP) {
      listed.add(instance.id());
    }
    if (instance.contact() == Contact.CONNECTED || atMs >= 0) {
      alive.add(instance.id());
    }
  }

  /** The stock JVM and the small runtime name their main class, and have always told the truth. */
  private static String stateOf(Roll.Instance instance, BuildNotes notes) {
    if (!instance.state().equals(Census.REVOKED)) {
      return instance.state();
    }
    return instance.mayKeepCode() && notes.textOf(Note.Kind.PROGRAM).isEmpty()
        ? MAY_KEEP
        : Census.REVOKED;
  }

  private Stream<Long> counted() {
    return lastWords.keySet().stream()
        .filter(id -> alive.contains(id) || isLost(id))
        .filter(id -> hasDropped(id) || !(hasEnded(id) || isWrittenOff(id)));
  }

  private boolean hasEnded(long id) {
    return saidGoodbye.contains(id)
        || (wordOf(id).contact() == Contact.GONE
            && !wordOf(id).host().isEmpty()
            && !listed.contains(id)
            && gaps.isEmpty());
  }

  private boolean isWrittenOff(long id) {
    return isSilent(id) && endedHosts.contains(wordOf(id).host());
  }

  private boolean isSilent(long id) {
    return wordOf(id).atMs() < 0 && !hasDropped(id);
  }

  /** One that had dropped its code gets none without another poll. */
  private boolean isLost(long id) {
    return wordOf(id).contact() == Contact.LOST && !wordOf(id).state().equals(Census.REVOKED);
  }

  long instances() {
    return counted().count();
  }

  /** How many of an earlier release hung up before the start, and so are taken to have ended. */
  long gone() {
    return lastWords.entrySet().stream()
        .filter(each -> !alive.contains(each.getKey()) && !isLost(each.getKey()))
        .filter(each -> each.getValue().host().isEmpty())
        .filter(each -> !each.getValue().state().equals(Census.REVOKED))
        .count();
  }

  long dropped() {
    return counted().filter(this::hasDropped).count();
  }

  private boolean hasDropped(long id) {
    return wordOf(id).hasDropped();
  }

  private Word wordOf(long id) {
    return Objects.requireNonNull(lastWords.get(id));
  }

  /** Whether a few seconds will tell if there are more instances than it has counted. */
  boolean expectsReturns() {
    return isYoung || listed.stream().anyMatch(this::mayReturn);
  }

  /** The operator may be wrong, so one that is written off gets its time to speak too. */
  private boolean mayReturn(long id) {
    return !hasDropped(id)
        && !saidGoodbye.contains(id)
        && (!alive.contains(id) || (isWrittenOff(id) && nowMs < Roll.RETURN_MS));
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
    List<String> hosts =
        counted()
            .filter(this::isSilent)
            .map(id -> wordOf(id).host())
            .filter(host -> !host.isEmpty())
            .distinct()
            .sorted()
            .toList();
    if (!hosts.isEmpty()) {
      doubts.add(
          "if you know that the silent ones have ended, as on a dead host, add --ended "
              + String.join(",", hosts));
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
        counted()
            .filter(id -> !hasDropped(id))
            .collect(
                Collectors.groupingBy(
                    id -> isLost(id) ? LOST : listed.contains(id) ? wordOf(id).state() : HUNG_UP,
                    TreeMap::new,
                    Collectors.counting()));
    return byState.entrySet().stream()
        .map(state -> state.getValue() + " '" + state.getKey() + "'")
        .collect(Collectors.joining(", "));
  }
}
