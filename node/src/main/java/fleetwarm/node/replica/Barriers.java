package fleetwarm.node.replica;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Holds reads until rounds that began after them have come in from a ready majority, this node
 * included. No clock vouches for a read, so a pause or a partition cannot make old data pass for
 * complete; the clock only says when to give up.
 */
final class Barriers {
  private static final long PATIENCE_MS = 700;

  private record Waiter(long ticket, long deadlineMs, Runnable onPass, Runnable onFailure) {}

  private final Deque<Waiter> waiters = new ArrayDeque<>();
  private final Rounds rounds;
  private final Host host;
  private final int majority;

  Barriers(Rounds rounds, Host host, int majority) {
    this.rounds = rounds;
    this.host = host;
    this.majority = majority;
  }

  void add(Runnable onPass, Runnable onFailure) {
    waiters.add(new Waiter(rounds.drawTicket(), host.nowMs() + PATIENCE_MS, onPass, onFailure));
  }

  void advance() {
    while (!waiters.isEmpty()) {
      Waiter first = waiters.getFirst();
      if (rounds.readyWitnesses(first.ticket()) + 1 >= majority) {
        waiters.removeFirst().onPass().run();
      } else if (host.nowMs() >= first.deadlineMs()) {
        waiters.removeFirst().onFailure().run();
      } else {
        return;
      }
    }
  }
}
