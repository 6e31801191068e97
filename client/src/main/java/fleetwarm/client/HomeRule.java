package fleetwarm.client;

import fleetwarm.protocol.Roster;
import fleetwarm.protocol.Sender;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The whole rule for which cluster is a client's <em>home</em>, the only one whose answers count.
 * An address can lead elsewhere: to a node with the wrong peers, which forms a cluster of its own,
 * or to another cluster that has been given a removed member's address.
 *
 * <p>Home is the cluster that has most of the given places. If none has once all were asked, the
 * best one is taken until one has. A client leaves its home only when that is gone and another
 * cluster has taken its place. Its {@link Bearings} guard it.
 */
final class HomeRule {
  /** Only time tells an outage from a new cluster that has kept few of the addresses. */
  static final long GONE_NS = 60_000_000_000L;

  private final Places places;

  /** Clusters that have served beside the home, and so have not come in its place. */
  private final Set<Long> neighbours = new HashSet<>();

  private @Nullable Sender home;
  private boolean hasHadMost;
  private long homeHeardNs;

  HomeRule(Places places) {
    this.places = places;
  }

  /** With the latest roster that any of its nodes has told. */
  @Nullable Sender home() {
    return home;
  }

  /** Whether a place that is silent now may yet show that the home is another. */
  boolean isProvisional() {
    return !hasHadMost;
  }

  /** Takes an answer that its place has noted. */
  void heard(Sender sender, long nowNs) {
    Sender own = home;
    if (own != null && sender.isOfTheClusterOf(own)) {
      homeHeardNs = nowNs;
      home = isLater(sender, own) ? sender : own;
      hasHadMost = hasHadMost || hasMost(sender);
    } else if (hasMost(sender) && (own == null || givesWayTo(own, sender))) {
      adopt(sender, nowNs);
    }
  }

  private boolean givesWayTo(Sender own, Sender other) {
    return isSmall(own) == isSmall(other) ? !hasHadMost : isSmall(own);
  }

  /**
   * Call it when every place has just answered, failed or had its time. Returns whether the home is
   * new.
   */
  boolean conclude(long nowNs) {
    Sender own = home;
    Sender next = own == null ? best() : successor(nowNs);
    if (next != null) {
      adopt(next, nowNs);
    } else if (own != null && serves(own)) {
      for (Place place : places.all(own)) {
        if (place.heard != null && !place.hasFailed && place.hasLedToAnotherThan(own)) {
          neighbours.add(place.heard.cluster());
        }
      }
    }
    return next != null;
  }

  /** The cluster that seems to have come in the home's place, by what was last heard. */
  @Nullable Sender successor(long nowNs) {
    Sender own = home;
    if (own == null || serves(own)) {
      return null;
    }
    for (Place place : places.all(own)) {
      Sender other = place.heard;
      if (other != null
          && other.serves()
          && place.leadsTo(other)
          && (isSmall(own) || !isSmall(other))
          && hasReplaced(other, own, nowNs - homeHeardNs >= GONE_NS)) {
        return other;
      }
    }
    return null;
  }

  private boolean hasReplaced(Sender other, Sender own, boolean isLongGone) {
    Set<String> seatsTaken = new HashSet<>();
    Set<Place> current = places.given();
    boolean isGone = true;
    for (Place place : places.all(own)) {
      isGone &= !place.leadsTo(own);
      if (place.member == null || place.isShared) {
        continue;
      }
      if (own.roster().seatOf(place.member) == null) {
        current.remove(place);
      } else if (place.leadsTo(other)) {
        seatsTaken.add(place.member);
      }
    }
    int count = support(other, current);
    // A neighbour has all the given places if their name was moved to it.
    if (neighbours.contains(other.cluster()) && count < places.given().size()) {
      count = 0;
    }
    Sender best = best();
    return seatsTaken.size() >= own.roster().majority()
        || (isGone && 2 * count > current.size())
        || (isLongGone
            && best != null
            && best.isOfTheClusterOf(other)
            && (count > 0 || hasMost(other)));
  }

  /** Whether the given places leave no doubt that the user means this cluster. */
  boolean isMeant(Sender cluster) {
    int count = 0;
    for (Place place : places.all(cluster)) {
      if (place.heard != null && place.hasLedTo(cluster)) {
        count = Math.max(count, support(place.heard, places.given()));
      }
    }
    return 2 * count > places.given().size() || count >= cluster.roster().majority();
  }

  /** Apart from the home, the one cluster with more of the given places than any other. */
  private @Nullable Sender best() {
    Set<Place> given = places.given();
    Sender best = null;
    int most = 0;
    for (Place place : given) {
      Sender other = place.heard;
      if (other != null
          && (home == null || !other.isOfTheClusterOf(home))
          && (isSmall(other) ? mayStandAlone(other) : mayBeListed(other))) {
        int count = support(other, given);
        if (count > most) {
          best = other;
          most = count;
        } else if (count == most && best != null && !best.isOfTheClusterOf(other)) {
          best = null;
        }
      }
    }
    return best;
  }

  /** A list of over twice its size is another cluster's, unless most of its members are in it. */
  private boolean mayBeListed(Sender cluster) {
    return 2 * cluster.roster().size() >= places.given().size() || isMeant(cluster);
  }

  /** The silent places may be a real cluster's, unless they are the spare host of one name. */
  private boolean mayStandAlone(Sender small) {
    Set<Place> given = places.given();
    boolean isAlone = places.isOneName() && given.size() < Roster.FEWEST_TO_CHANGE;
    for (Place place : given) {
      isAlone &= place.heard == null || place.hasLedTo(small);
    }
    return isAlone || hasMost(small);
  }

  private boolean hasMost(Sender cluster) {
    Set<Place> given = places.given();
    return 2 * support(cluster, given) > given.size();
  }

  /**
   * A node that serves speaks for the places that its roster names, so a list of the members needs
   * no second answer. One that does not may be on the disk of an earlier cluster of those names.
   */
  private int support(Sender cluster, Set<Place> among) {
    int count = 0;
    for (Place place : among) {
      if (place.hasLedTo(cluster)
          || (cluster.serves()
              && !place.hasLedToAnotherThan(cluster)
              && places.nameOf(place, cluster) != null)) {
        count++;
      }
    }
    return count;
  }

  private boolean serves(Sender cluster) {
    for (Place place : places.all(cluster)) {
      if (place.heard != null && place.heard.serves() && place.leadsTo(cluster)) {
        return true;
      }
    }
    return false;
  }

  private void adopt(Sender cluster, long nowNs) {
    Sender latest = cluster;
    for (Place place : places.all(home)) {
      if (place.heard != null && place.hasLedTo(cluster) && isLater(place.heard, latest)) {
        latest = place.heard;
      }
    }
    home = latest;
    homeHeardNs = nowNs;
    hasHadMost = hasMost(cluster);
    neighbours.clear();
    places.forgetMembers();
  }

  private static boolean isLater(Sender one, Sender other) {
    return one.roster().generation() > other.roster().generation();
  }

  private static boolean isSmall(Sender cluster) {
    return cluster.roster().size() < Roster.FEWEST_TO_CHANGE;
  }
}
