package fleetwarm.node.replica;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds reads until rounds that began after them have come in from a majority, this node included.
 * No clock vouches for a read, so a pause or a partition cannot make old data pass for complete;
 * the clock only says when to give up.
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

  private record Waiter(long ticket, long sinceMs, Consumer<Outcome> then) {}

  private final Deque<Waiter> waiters = new ArrayDeque<>();
  private final Self self;
  private final Rounds rounds;
  private final Host host;

  Barriers(Self self, Rounds rounds, Host host) {
    this.self = self;
    this.rounds = rounds;
    this.host = host;
  }

  void add(Consumer<Outcome> then) {
    waiters.add(new Waiter(rounds.drawTicket(), host.nowMs(), then));
  }

  void advance() {
    while (!waiters.isEmpty()) {
      Outcome outcome = outcomeOf(waiters.getFirst());
      if (outcome == null) {
        return;
      }
      waiters.removeFirst().then().accept(outcome);
    }
  }

  private @Nullable Outcome outcomeOf(Waiter waiter) {
    if (hasHeard(waiter, Standing.READY::equals)) {
      return Outcome.COMPLETE;
    }
    if (hasHeard(waiter, Standing::serves) && !isConfirmedMajorityKeepingUp()) {
      return Outcome.UNCONFIRMED;
    }
    long patienceMs = isInTouch(Standing::serves) ? SLOW_PATIENCE_MS : PATIENCE_MS;
    return host.nowMs() - waiter.sinceMs() >= patienceMs ? Outcome.CUT_OFF : null;
  }

  private boolean hasHeard(Waiter waiter, Predicate<Standing> counts) {
    return isMajority(rounds.since(waiter.ticket()).map(Round::standing), counts);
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
