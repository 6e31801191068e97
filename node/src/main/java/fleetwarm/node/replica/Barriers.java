package fleetwarm.node.replica;

import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Roster;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds reads until rounds that began after them have come in from a majority, this node included.
 * No clock vouches for a read, so a pause or a partition cannot make old data pass for complete;
 * the clock only says when to give up. A read of one build waits only for that build's entries.
 */
final class Barriers {
  /** How long a read waits for a majority that is out of touch. */
  private static final long PATIENCE_MS = 700;

  /** How long it waits for one that answers, but slowly. */
  private static final long SLOW_PATIENCE_MS = 10_000;

  enum Outcome {
    /** The majority was confirmed, so this node has all that was saved before the read. */
    COMPLETE,
    /** It has all that a majority has, but some of those may be on old disks. */
    UNCONFIRMED,
    CUT_OFF
  }

  private record Waiter(
      long ticket, long sinceMs, Function<Peer, @Nullable Round> roundOf, Listener then) {}

  private interface Listener {
    void on(Outcome outcome, long ticket);
  }

  private final Deque<Waiter> waiters = new ArrayDeque<>();
  private final Self self;
  private final Rounds rounds;
  private final Host host;

  Barriers(Self self, Rounds rounds, Host host) {
    this.self = self;
    this.rounds = rounds;
    this.host = host;
  }

  /** Waits for the entries of all builds. */
  void add(Consumer<Outcome> then) {
    enqueue(peer -> peer.lastRound, (outcome, ticket) -> then.accept(outcome));
  }

  /** Waits for those of one. */
  void add(Hash build, Consumer<Outcome> then) {
    enqueue(peer -> peer.lastRoundFor(build), (outcome, ticket) -> then.accept(outcome));
  }

  /** Waits only for the names in the logs, and tells for which builds the outcome does not hold. */
  void addForNames(BiConsumer<Outcome, Set<Hash>> then) {
    enqueue(Peer::lastListing, (outcome, ticket) -> then.accept(outcome, lagging(ticket, outcome)));
  }

  /** Whether it has had all entries of one at some time in this generation. */
  boolean hasHeardAConfirmedMajority() {
    return hasHeard(0, peer -> peer.lastRound, Standing.READY::equals);
  }

  /** Whether reads would pass among those members, and if so asked, with their newcomer. */
  boolean wouldPassAmong(Roster next, boolean needsNewcomer) {
    int count = 1;
    for (Peer peer : rounds.peersAmong(next)) {
      Greeting word = peer.greeting;
      if (peer.isInTouch()
          && peer.drainedAtMs > host.nowMs() - SLOW_PATIENCE_MS
          && (peer.isGuest() || (word != null && word.standing() == Standing.READY))) {
        count++;
      } else if (peer.isGuest() && needsNewcomer) {
        return false;
      }
    }
    return count >= next.majority();
  }

  private void enqueue(Function<Peer, @Nullable Round> roundOf, Listener then) {
    waiters.add(new Waiter(rounds.drawTicket(), host.nowMs(), roundOf, then));
  }

  private Set<Hash> lagging(long ticket, Outcome outcome) {
    Predicate<Standing> counts =
        outcome == Outcome.COMPLETE ? Standing.READY::equals : Standing::serves;
    Set<Hash> builds = new HashSet<>();
    rounds.peers().forEach(peer -> builds.addAll(peer.backlog.builds()));
    builds.removeIf(build -> hasHeard(ticket, peer -> peer.lastRoundFor(build), counts));
    return builds;
  }

  /** A listener may add a waiter, and call this again. */
  void advance() {
    Deque<Waiter> passedOver = new ArrayDeque<>();
    while (!waiters.isEmpty() && mayBeOver(waiters.getFirst())) {
      Waiter waiter = waiters.removeFirst();
      Outcome outcome = outcomeOf(waiter);
      if (outcome == null) {
        passedOver.addFirst(waiter);
      } else {
        waiter.then().on(outcome, waiter.ticket());
      }
    }
    passedOver.forEach(waiters::addFirst);
  }

  /** If not, no later one is. */
  private boolean mayBeOver(Waiter waiter) {
    return hasHeard(waiter.ticket(), Peer::lastListing, Standing::serves) || isOverdue(waiter);
  }

  private @Nullable Outcome outcomeOf(Waiter waiter) {
    if (hasHeard(waiter.ticket(), waiter.roundOf(), Standing.READY::equals)) {
      return Outcome.COMPLETE;
    }
    if (hasHeard(waiter.ticket(), waiter.roundOf(), Standing::serves)
        && !isConfirmedMajorityKeepingUp()) {
      return Outcome.UNCONFIRMED;
    }
    return isOverdue(waiter) ? Outcome.CUT_OFF : null;
  }

  private boolean isOverdue(Waiter waiter) {
    long waitedMs = host.nowMs() - waiter.sinceMs();
    return waitedMs >= SLOW_PATIENCE_MS
        || (waitedMs >= PATIENCE_MS && !isInTouch(Standing::serves));
  }

  private boolean hasHeard(
      long ticket, Function<Peer, @Nullable Round> roundOf, Predicate<Standing> counts) {
    return isMajority(rounds.since(ticket, roundOf).map(Round::standing), counts);
  }

  /** A peer that trickles is in touch, but no more worth waiting for than a dead one. */
  private boolean isConfirmedMajorityKeepingUp() {
    Stream<Standing> keepingUp =
        rounds.peers().stream()
            .filter(Peer::isInTouch)
            .filter(peer -> peer.drainedAtMs > host.nowMs() - PATIENCE_MS - 2 * peer.roundTripMs)
            .flatMap(peer -> Stream.ofNullable(peer.greeting))
            .map(Greeting::standing);
    return isMajority(keepingUp, Standing.READY::equals);
  }

  private boolean isInTouch(Predicate<Standing> counts) {
    return isMajority(rounds.inTouch().map(Greeting::standing), counts);
  }

  private boolean isMajority(Stream<Standing> peers, Predicate<Standing> counts) {
    long own = counts.test(self.standing()) ? 1 : 0;
    return own + peers.filter(counts).count() >= self.members().majority();
  }
}
