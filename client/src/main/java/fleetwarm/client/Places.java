package fleetwarm.client;

import fleetwarm.protocol.Sender;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Every place that a client knows: those that it was <em>given</em>, which it never forgets, and
 * those that the members' own names stand for. Its {@link Bearings} guard it.
 */
final class Places {
  private static final int MOST_HOSTS = 16;

  private final List<Address> addresses;
  private final Map<String, Place> byAddress = new HashMap<>();
  private final Map<String, List<Place>> hostsOfName = new HashMap<>();
  private final Map<String, List<String>> lastLookups = new HashMap<>();

  /** The members' names may be short ones, which only their own search domain completes. */
  private final List<String> domains = new ArrayList<>(List.of(""));

  Places(List<Address> addresses) {
    this.addresses = addresses;
  }

  boolean isOneName() {
    return addresses.size() == 1;
  }

  /** In the user's order, and twice if it was named twice. */
  List<Place> asGiven() {
    List<Place> places = new ArrayList<>();
    for (Address address : addresses) {
      List<Place> hosts = hostsOfName.get(address.toString());
      places.addAll(hosts != null ? hosts : List.of(at(address)));
    }
    return places;
  }

  Set<Place> given() {
    return new LinkedHashSet<>(asGiven());
  }

  /** The given places, and those of this cluster's names. */
  Set<Place> all(@Nullable Sender cluster) {
    Set<Place> all = given();
    if (cluster != null) {
      for (String member : cluster.roster().names()) {
        all.addAll(named(member));
      }
    }
    return all;
  }

  /** Where a node's own name may lead, the name as it is last. */
  List<Place> named(String name) {
    List<Place> places = new ArrayList<>();
    Address own = Address.parseOne(name);
    for (String domain : domains) {
      Address address = own.in(domain);
      List<Place> hosts = hostsOfName.get(address.toString());
      places.addAll(hosts != null ? hosts : List.of(at(address)));
    }
    return places;
  }

  /** The same for one that has not answered yet: under the domain at which a member has. */
  Place likeliest(String name, Sender cluster) {
    for (String domain : domains) {
      for (String member : cluster.roster().names()) {
        if (at(Address.parseOne(member).in(domain)).hasLedTo(cluster)) {
          return at(Address.parseOne(name).in(domain));
        }
      }
    }
    return named(name).get(0);
  }

  /** Whether it is a given name for whose hosts there are places now. */
  boolean isSplit(Place place) {
    return place.host == null && hostsOfName.containsKey(place.address.toString());
  }

  /**
   * A given name stands for all its hosts. One host often has an address of each family. A name
   * server may give them in any order, or only some each time. So known ones keep their order, and
   * one that is left out stays until it fails or leads elsewhere.
   */
  void resolved(Address name, List<String> literals, @Nullable Sender home) {
    if (name.placeIn(addresses) < 0) {
      return;
    }
    lastLookups.put(name.toString(), List.copyOf(literals));
    List<Place> before = hostsOfName.getOrDefault(name.toString(), List.of());
    List<Place> first = new ArrayList<>();
    List<Place> others = new ArrayList<>();
    boolean haveFailed = true;
    for (String literal : new LinkedHashSet<>(literals)) {
      Place place = new Place(name, literal);
      for (Place known : before) {
        place = literal.equals(known.host) ? known : place;
      }
      if (literal.contains(":") == literals.get(0).contains(":")) {
        first.add(place);
        haveFailed &= place.hasFailed;
      } else {
        others.add(place);
      }
    }
    if (first.size() > 1 || !before.isEmpty()) {
      first.addAll(haveFailed ? others : List.of());
      Set<Place> hosts = new LinkedHashSet<>();
      for (Place known : before) {
        if (first.contains(known)
            || (!known.hasFailed && home != null && !known.hasLedToAnotherThan(home))) {
          hosts.add(known);
        }
      }
      hosts.addAll(first);
      hostsOfName.put(
          name.toString(), new ArrayList<>(hosts).subList(0, Math.min(hosts.size(), MOST_HOSTS)));
    }
  }

  /** A host's failure may end its stay, or bring in those of the other family. */
  void reconsider(Address name, @Nullable Sender home) {
    List<String> literals = lastLookups.get(name.toString());
    if (literals != null) {
      resolved(name, literals, home);
    }
  }

  List<String> failedHostsOf(Address name) {
    List<String> failed = new ArrayList<>();
    for (Place place : hostsOfName.getOrDefault(name.toString(), List.of())) {
      if (place.hasFailed) {
        failed.add(place.host);
      }
    }
    return failed;
  }

  /** Notes which of the cluster's members each place is of. */
  void assignTo(Sender cluster) {
    Set<Place> given = given();
    for (Place place : all(cluster)) {
      Sender heard = place.heard;
      if (heard != null && heard.isOfTheClusterOf(cluster)) {
        place.isShared |= place.member != null && !place.member.equals(heard.name());
        place.member = heard.name();
        String domain = place.address.domainAddedTo(Address.parseOne(heard.name()));
        if (given.contains(place) && !domains.contains(domain)) {
          domains.add(0, domain);
        }
      }
    }
    for (Place place : given) {
      place.member = place.member != null ? place.member : nameOf(place, cluster);
    }
  }

  /** The present or former member of that cluster which has the place's address as its name. */
  @Nullable String nameOf(Place place, Sender cluster) {
    List<String> names = cluster.roster().names();
    names.addAll(cluster.roster().former());
    for (String name : names) {
      for (String domain : domains) {
        if (Address.parseOne(name).in(domain).placeIn(List.of(place.exactly())) == 0) {
          return name;
        }
      }
    }
    return null;
  }

  void forgetMembers() {
    Set<Place> all = given();
    all.addAll(byAddress.values());
    for (Place place : all) {
      place.member = null;
      place.isShared = false;
    }
  }

  private Place at(Address address) {
    Place place = byAddress.get(address.toString());
    if (place == null) {
      place = new Place(address, null);
      byAddress.put(address.toString(), place);
    }
    return place;
  }
}
