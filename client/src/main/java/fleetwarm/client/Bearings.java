package fleetwarm.client;

import fleetwarm.protocol.Sender;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a process knows of its cache: which cluster that is, who the members are, and where they
 * answer. Nothing else in a client decides these. Clients that follow each other in one process
 * share it through their {@link Approach}. It does no I/O and is handed the time. Any thread may
 * call it, and those that wait on it are woken by each answer.
 */
public final class Bearings {
  /** How much reason there is for an inquiry. */
  enum Doubt {
    NONE,
    SOME,
    URGENT
  }

  public static final String FOREIGN = "it is of another cluster; check its --peers, and --cache";

  private static final String SEVERAL = "the cache's addresses lead to several clusters";

  /** It goes with the bearings, so that the clients of a process share one. */
  final Budget budget = new Budget(System.nanoTime());

  private final Places places;
  private final HomeRule homeRule;
  private final boolean isFixed;
  private volatile List<Place> toCall;
  private Doubt doubt = Doubt.NONE;

  /** Whether more is in doubt than where some members are. */
  private boolean doubtsAll;

  /** For clients that are all given these addresses. */
  public Bearings(List<Address> addresses) {
    this(addresses, /* isFixed= */ false);
  }

  /** See {@link Approach#isFixed}. */
  Bearings(List<Address> addresses, boolean isFixed) {
    this.isFixed = isFixed;
    places = new Places(List.copyOf(addresses));
    homeRule = new HomeRule(places);
    toCall = places.asGiven();
  }

  /** It stays the same list until other places are to be called. */
  List<Place> toCall() {
    return toCall;
  }

  /** See {@link HomeRule#home}. */
  public synchronized @Nullable Sender home() {
    return homeRule.home();
  }

  /** How many nodes it takes to save, or 0 if that is not known. */
  synchronized int majority() {
    Sender home = homeRule.home();
    return home == null ? 0 : home.roster().majority();
  }

  synchronized void heard(Place place, Sender sender, long nowNs) {
    Sender before = homeRule.home();
    boolean isNews = place.hasFailed || !isAlike(place.heard, sender);
    place.heard = sender;
    place.heardNs = nowNs;
    place.hasFailed = false;
    homeRule.heard(sender, nowNs);
    Sender home = homeRule.home();
    boolean hasChanged = home != null && !isAlike(before, home);
    if (isNews || hasChanged) {
      update();
    }
    if (before != null && home != null && hasChanged) {
      Ways ways = ways();
      if (ways == null || !before.isOfTheClusterOf(home)) {
        raise(Doubt.URGENT);
      } else if (!ways.unplaced().isEmpty()) {
        seek(Doubt.URGENT);
      }
    } else if (sender.cluster() != 0 && (home == null || !sender.isOfTheClusterOf(home))) {
      boolean mayDecide = home == null ? isNews : homeRule.successor(nowNs) != null;
      raise(mayDecide ? Doubt.URGENT : Doubt.SOME);
    }
    notifyAll();
  }

  synchronized void failed(Place place) {
    if (!place.hasFailed) {
      place.hasFailed = true;
      places.reconsider(place.address, homeRule.home());
      update();
    }
  }

  /** Notes that a place has let a question of that time go unanswered. */
  synchronized void wasSilent(Place place, long sinceNs) {
    if (place.heard == null || place.heardNs - sinceNs < 0) {
      failed(place);
    }
  }

  /** Takes a lookup. Returns whether the name has turned out to stand for several places. */
  synchronized boolean resolved(Place place, List<String> literals) {
    if (place.host != null || literals.size() > 1) {
      places.resolved(place.address, literals, homeRule.home());
      update();
    }
    return places.isSplit(place);
  }

  /** The place that a call has reached, which may have begun before its name was looked up. */
  synchronized Place reached(Place called, String literal) {
    if (places.isSplit(called)) {
      for (Place place : places.given()) {
        if (literal.equals(place.host) && called.address.placeIn(List.of(place.address)) == 0) {
          return place;
        }
      }
    }
    return called;
  }

  synchronized List<String> failedHostsOf(Address name) {
    return places.failedHostsOf(name);
  }

  /** A request has failed. That is a reason to ask only if it has left some place out. */
  public synchronized void noteFailure() {
    if (leavesOutAPlace()) {
      raise(Doubt.SOME);
    }
  }

  private boolean leavesOutAPlace() {
    return !toCall.containsAll(places.all(ways() == null ? null : homeRule.home()));
  }

  synchronized Doubt doubt() {
    return doubt;
  }

  synchronized void raise(Doubt least) {
    doubtsAll = true;
    seek(least);
  }

  private void seek(Doubt least) {
    doubt = least.compareTo(doubt) > 0 ? least : doubt;
  }

  /** Returns whether it need only ask the places of {@link #toSeekAt}. */
  synchronized boolean beginInquiry() {
    boolean isNarrow = !doubtsAll;
    doubt = Doubt.NONE;
    doubtsAll = false;
    return isNarrow;
  }

  /**
   * As {@link #toAsk}, but only where members without a place may be. A whole fleet asks after a
   * change.
   */
  synchronized Set<Place> toSeekAt(boolean isLate) {
    Ways ways = ways();
    return ways == null ? Set.of() : ways.toSeekAt(isLate);
  }

  /**
   * Where an inquiry that began then should ask.
   *
   * @param isLate whether the places that are in use have had their chance
   */
  synchronized Set<Place> toAsk(long sinceNs, boolean isLate) {
    Set<Place> all = places.given();
    all.addAll(toCall);
    Ways ways = ways();
    if (ways != null && (isLate || ways.prefersNames())) {
      for (String member : ways.unheardSince(sinceNs)) {
        all.addAll(places.named(member));
      }
    }
    return all;
  }

  synchronized boolean hasPlacedAMajority() {
    Ways ways = ways();
    return ways == null || ways.placeAMajority();
  }

  /** Whether all members have answered since then, or else a majority. */
  synchronized boolean hasHeard(boolean all, long sinceNs) {
    Sender home = homeRule.home();
    if (home == null) {
      return false;
    }
    int unheard = new Ways(places, home).unheardSince(sinceNs).size();
    return unheard <= (all ? 0 : home.roster().size() - home.roster().majority());
  }

  /**
   * Every place of {@link #toAsk} has answered, failed or been silent. Returns whether the home is
   * new.
   */
  synchronized boolean endInquiry(long nowNs) {
    boolean isNew = homeRule.conclude(nowNs);
    update();
    notifyAll();
    return isNew;
  }

  /** Where to call a node by its own name, member or not. There must be a home. */
  public synchronized Place placeOf(String name) {
    Sender home = Objects.requireNonNull(homeRule.home());
    Place best = new Ways(places, home).bestOf(name);
    return best != null ? best : places.likeliest(name, home);
  }

  /** Why that node's answers do not count, or the empty string if they do. */
  public synchronized String objectionTo(Sender sender) {
    Sender home = homeRule.home();
    if (sender.cluster() == 0 || (home != null && sender.isOfTheClusterOf(home))) {
      return "";
    }
    return home != null
        ? FOREIGN
        : ("it is of a cluster of " + sender.roster().size() + ", but the cache has ")
            + (places.given().size() + " addresses; check its --peers, and --cache");
  }

  /** Why there is no home though a cluster has answered, or the empty string. */
  public synchronized String whyHomeless() {
    for (Place place : places.given()) {
      if (homeRule.home() == null && place.heard != null && place.heard.cluster() != 0) {
        return elsewhere(place.heard).isEmpty()
            ? ("only a cluster of " + place.heard.roster().size() + " answers at the cache's ")
                + (places.given().size() + " addresses")
            : SEVERAL;
      }
    }
    return "";
  }

  /** Why nothing may be dropped at these addresses, or the empty string. Ask all of them first. */
  String ambiguity() {
    return ambiguity(/* isNamed= */ false);
  }

  /** With {@code isNamed}, the user has shown in another way that the home is meant. */
  public synchronized String ambiguity(boolean isNamed) {
    Sender home = homeRule.home();
    String why = whyHomeless();
    if (home != null && !elsewhere(home).isEmpty()) {
      why = SEVERAL + ", to another one at " + String.join(",", elsewhere(home));
    } else if (home != null && !isNamed && !homeRule.isMeant(home)) {
      why = "most of the cache's addresses do not answer, and may be another cluster's";
    }
    return why.isEmpty() ? "" : why + "; name only one cluster's members in --cache";
  }

  private List<String> elsewhere(Sender cluster) {
    List<String> addresses = new ArrayList<>();
    for (Place place : places.given()) {
      if (!place.hasFailed && place.hasLedToAnotherThan(cluster)) {
        addresses.add(place.exactly().toString());
      }
    }
    return addresses;
  }

  private void update() {
    Sender home = homeRule.home();
    if (home != null) {
      places.assignTo(home);
    }
    Ways ways = ways();
    List<Place> latest = ways == null ? places.asGiven() : ways.toCall();
    if (!latest.equals(toCall)) {
      toCall = latest;
    }
    if (home != null && homeRule.isProvisional()) {
      raise(Doubt.SOME);
    } else if (ways != null && !ways.lacking().isEmpty() && leavesOutAPlace()) {
      seek(Doubt.SOME);
    }
  }

  /**
   * None if only the given places are called. A lone node's name often holds on its own host alone.
   */
  private @Nullable Ways ways() {
    Sender home = homeRule.home();
    return isFixed || home == null || home.roster().size() == 1 ? null : new Ways(places, home);
  }

  /** A record's equals would take a cold JVM tens of milliseconds. */
  private static boolean isAlike(@Nullable Sender one, Sender other) {
    return one != null
        && one.cluster() == other.cluster()
        && one.roster().generation() == other.roster().generation()
        && one.name().equals(other.name());
  }
}
