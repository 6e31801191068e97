package fleetwarm.client;

import fleetwarm.protocol.Sender;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the places at which to call a cluster's members, by what is known at one moment. A poor
 * choice costs only time, as each answer says whose it is.
 */
final class Ways {
  private final Places places;
  private final Sender home;
  private final Set<Place> given;
  private final List<String> members;

  /** Fewer addresses than members are a way in, and no wish to be called by. */
  private final boolean prefersNames;

  Ways(Places places, Sender home) {
    this.places = places;
    this.home = home;
    given = places.given();
    members = home.roster().names();
    prefersNames = given.size() < members.size();
  }

  /** A place for each member, the given ones first. While too few work, every given one too. */
  List<Place> toCall() {
    Set<Place> chosen = new LinkedHashSet<>();
    List<String> unplaced = new ArrayList<>();
    boolean doNamesWork = false;
    for (String member : members) {
      Place best = bestOf(member);
      if (best == null) {
        unplaced.add(member);
      } else {
        chosen.add(best);
        doNamesWork |= places.named(member).contains(best);
      }
    }
    boolean isShort = members.size() - lacking().size() < home.roster().majority();
    Set<Place> all = new LinkedHashSet<>();
    int unknown = 0;
    for (Place place : given) {
      unknown += place.member == null ? 1 : 0;
      boolean mayServe =
          (place.member == null || place.isShared)
              ? !unplaced.isEmpty() && !(place.isShared && doNamesWork)
              : !prefersNames && members.contains(place.member);
      if (isShort || mayServe || chosen.contains(place)) {
        all.add(place);
      }
    }
    all.addAll(chosen);
    for (String member : unplaced) {
      Place named = places.likeliest(member, home);
      if (doNamesWork && unplaced.size() > unknown && (named.hasFailed || named.heard != null)) {
        all.add(named);
      }
    }
    return withRepeats(all);
  }

  /**
   * An address that was given several times may be a balancer's, and lead to another member each
   * time.
   */
  private List<Place> withRepeats(Set<Place> chosen) {
    List<Place> all = new ArrayList<>(chosen);
    Set<Place> seen = new HashSet<>();
    for (Place place : places.asGiven()) {
      if (!seen.add(place) && chosen.contains(place) && !lacking().isEmpty()) {
        all.add(place);
      }
    }
    return all;
  }

  /** The members for which no place is known to work. */
  List<String> lacking() {
    List<String> lacking = new ArrayList<>();
    for (String member : members) {
      Place best = bestOf(member);
      if (best == null || !works(best)) {
        lacking.add(member);
      }
    }
    return lacking;
  }

  /** The members that have not answered since then at a place which the client is content with. */
  List<String> unheardSince(long sinceNs) {
    List<String> unheard = new ArrayList<>(members);
    for (Place place : places.all(home)) {
      String member = place.member;
      if (member != null
          && place.leadsTo(home)
          && place.heardNs - sinceNs >= 0
          && isContentWith(place, member)) {
        unheard.remove(member);
      }
    }
    return unheard;
  }

  /** The members that have no such place, or only one that has failed. */
  List<String> unplaced() {
    List<String> unplaced = new ArrayList<>(members);
    for (Place place : places.all(home)) {
      String member = place.member;
      if (member != null && works(place) && isContentWith(place, member)) {
        unplaced.remove(member);
      }
    }
    return unplaced;
  }

  /** Where those may be: at a given place that is no other member's, or else under their names. */
  Set<Place> toSeekAt(boolean isLate) {
    List<String> sought = unplaced();
    Set<Place> possible = new LinkedHashSet<>();
    for (Place place : given) {
      if (!sought.isEmpty()
          && (place.isShared || !works(place) || !members.contains(place.member))) {
        possible.add(place);
      }
    }
    for (String member : isLate || prefersNames ? sought : List.<String>of()) {
      possible.addAll(places.named(member));
    }
    return possible;
  }

  boolean placeAMajority() {
    return members.size() - unplaced().size() >= home.roster().majority();
  }

  private boolean isContentWith(Place place, String member) {
    return places.named(member).contains(place) || (!prefersNames && !place.isShared);
  }

  boolean prefersNames() {
    return prefersNames;
  }

  /** The first of its places that works, or else the first that is known. */
  @Nullable Place bestOf(String member) {
    List<Place> known = new ArrayList<>();
    List<Place> named = places.named(member);
    for (Collection<Place> some : List.of(prefersNames ? named : given, named, given)) {
      for (Place place : some) {
        if (member.equals(place.member) && (!place.isShared || named.contains(place))) {
          if (works(place)) {
            return place;
          }
          known.add(place);
        }
      }
    }
    return known.isEmpty() ? null : known.get(0);
  }

  private boolean works(Place place) {
    return !place.hasFailed && !place.hasLedToAnotherThan(home);
  }
}
