package fleetwarm.client;

import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Member;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the reasons for which a healthy cache saves nothing, and makes them known: it is full, the
 * addresses name no majority of it, or most of them lead elsewhere. It belongs to one thread.
 */
final class Diagnosis {
  private final Meters meters;
  private final Bearings bearings;
  private final Consumer<String> warnings;

  /** Who last answered at each address. */
  private @Nullable Member[] members;

  private String noRoom = "";
  private @Nullable Member latest;

  Diagnosis(int addresses, Network network, Consumer<String> warnings) {
    meters = network.meters;
    bearings = network.bearings;
    this.warnings = warnings;
    members = new Member[addresses];
  }

  /** The addresses are others now. */
  void startOver(int addresses) {
    members = new Member[addresses];
    latest = null;
  }

  /** Call before each attempt. */
  void begin() {
    noRoom = "";
  }

  void heard(Link link, Answer answer) {
    if (answer instanceof Answer.Published published) {
      met(link, published.receipt().member());
    } else if (answer instanceof Answer.Acknowledged acknowledged) {
      met(link, acknowledged.member());
    } else if (answer instanceof Answer.Refused refused && refused.reason() == Answer.Reason.FULL) {
      noRoom = link.address + ": " + refused.message();
    }
  }

  void saved() {
    meters.minority = "";
    if (meters.full) {
      meters.full = false;
      warnings.accept("the cache has room again");
    }
  }

  /** Notes that an attempt found no majority, and returns whether a node was full. */
  boolean failed() {
    tellOfStrayCluster();
    if (!noRoom.isEmpty() && !meters.full) {
      meters.full = true;
      warnings.accept("the cache is full, so publishes wait until there is room: " + noRoom);
    }
    return !noRoom.isEmpty();
  }

  private void tellOfStrayCluster() {
    String why = bearings.whyHomeless();
    if (!why.isEmpty() && meters.minority.isEmpty()) {
      meters.minority = why + ", so no publish is saved; check --peers, and --cache";
      warnings.accept(meters.minority);
    }
  }

  private void met(Link link, Member member) {
    members[link.index] = member;
    latest = member;
  }

  /**
   * Returns true once each time that the addresses are found to name a minority. One that has not
   * answered yet may be any member.
   */
  boolean takeMinority() {
    Member member = latest;
    Set<Integer> known = new HashSet<>();
    int unknown = 0;
    for (Member other : members) {
      if (other == null) {
        unknown++;
      } else {
        known.add(other.index());
      }
    }
    int most = known.size() + unknown;
    if (member != null && most < member.majority() && meters.minority.isEmpty()) {
      meters.minority =
          ("the cache's addresses name only " + most + " of its " + member.clusterSize())
              + " nodes, and no publish is saved without a majority; name them all in --cache";
      warnings.accept(meters.minority);
      return true;
    }
    return false;
  }
}
