package fleetwarm.client;

import fleetwarm.protocol.Request;
import fleetwarm.protocol.Seating;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Asks some nodes who the members are, and then those whom they name. The answers are sealed like
 * any other. It is used once, by one thread.
 */
final class Inquiry {

  private static final int STRAGGLER_MS = 100;

  private final Network network;
  private final List<Address> given;
  private final @Nullable Seating known;
  private final List<Address> asked = new ArrayList<>();
  private final List<Link> links = new ArrayList<>();
  private final Map<String, Seating> byAddress = new HashMap<>();
  private final Request request = Request.Members.ask();
  private final Broadcast broadcast;

  /** The members' names may be short ones, which only their own search domain completes. */
  private String domain;

  Inquiry(
      Network network,
      List<Address> given,
      @Nullable Seating known,
      String domain,
      long timeoutMs) {
    this.domain = domain;
    this.network = network;
    this.given = given;
    this.known = known;
    broadcast = new Broadcast(List.of(), request, Clock.after(timeoutMs));
  }

  /** Returns an answer with the cache's latest members, or null if no node of it gave one. */
  @Nullable Seating run(List<Address> present) throws InterruptedException {
    try {
      ask(present);
      ask(given);
      for (Call.Event event = broadcast.next(); event != null; event = broadcast.next()) {
        if (event.kind() == Call.Kind.ANSWERED && event.call().answer() instanceof Seating told) {
          Address from = event.call().link.address;
          byAddress.put(from.toString(), told);
          if (domain.isEmpty() && from.placeIn(given) >= 0) {
            domain = from.domainAddedTo(Address.parseOne(told.name()));
          }
          ask(addressesOf(told));
          Seating best = best();
          if (best != null && hasMajorityByName(best)) {
            broadcast.endWithin(STRAGGLER_MS);
          }
        }
      }
      return best();
    } finally {
      network.discard(links);
    }
  }

  String domain() {
    return domain;
  }

  List<Address> addressesOf(Seating told) {
    List<Address> addresses = new ArrayList<>();
    for (String name : told.roster().names()) {
      addresses.add(Address.parseOne(name).in(domain));
    }
    return addresses;
  }

  /**
   * False for a client that reaches the members only under other addresses, as through a tunnel.
   */
  boolean reachesByName(Seating of) {
    for (Seating told : byAddress.values()) {
      if (told.cluster() == of.cluster()
          && of.roster().seatOf(told.name()) != null
          && !hasAnswered(told.name(), of)) {
        return hasMajorityByName(of);
      }
    }
    return true;
  }

  private void ask(List<Address> addresses) {
    for (Address address : addresses) {
      if (address.placeIn(asked) < 0) {
        asked.add(address);
        Link link = network.linksTo(List.of(address)).get(0);
        links.add(link);
        broadcast.send(link, request);
      }
    }
  }

  private @Nullable Seating best() {
    Seating best = null;
    for (Seating told : byAddress.values()) {
      if (mayBeTheCache(told) && (best == null || isBetter(told, best))) {
        best = told;
      }
    }
    return best;
  }

  /** See {@link PublishAttempt#isTheCluster}. A cluster that has changed may have shrunk. */
  private boolean mayBeTheCache(Seating told) {
    return told.cluster() != 0
        && (told.roster().generation() > 0
            || PublishAttempt.canHaveMost(told.roster().size(), given.size()));
  }

  private boolean isBetter(Seating one, Seating other) {
    return one.cluster() == other.cluster()
        ? one.roster().generation() > other.roster().generation()
        : weight(one) > weight(other);
  }

  /** It stays with a cluster that is there, and else takes that of the most given addresses. */
  private int weight(Seating of) {
    if (known != null && known.cluster() == of.cluster() && hasMajorityByName(of)) {
      return Integer.MAX_VALUE;
    }
    int count = 0;
    for (Address address : given) {
      Seating told = byAddress.get(address.toString());
      count += told != null && told.cluster() == of.cluster() ? 1 : 0;
    }
    return count;
  }

  private boolean hasMajorityByName(Seating of) {
    int count = 0;
    for (String name : of.roster().names()) {
      count += hasAnswered(name, of) ? 1 : 0;
    }
    return count >= of.roster().majority();
  }

  private boolean hasAnswered(String name, Seating of) {
    Seating told = byAddress.get(Address.parseOne(name).in(domain).toString());
    return told != null && told.cluster() == of.cluster() && told.name().equals(name);
  }
}
