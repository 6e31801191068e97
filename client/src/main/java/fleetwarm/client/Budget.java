package fleetwarm.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What one process may spend on hedges and retries, and which nodes have asked one of its jobs to
 * leave them alone.
 *
 * <p>A {@link Race} may always ask one node more than a minority, and any job may try again after
 * the longest {@link Backoff}, since the promises need that much. Each further node takes tokens,
 * and so does each sooner retry, and each hedge that has replaced a held poll. Only those hedges
 * can leave the budget in debt. While it is spent, reports and measurements are not sent.
 *
 * <p>It is handed the time. Each belongs to one job's thread, and {@linkplain #forAJob shares} its
 * tokens. A node that is too busy for publishes may still serve polls, so rests are not shared.
 */
final class Budget {
  /** For a further node while the last is silent, which is how an overloaded one looks. */
  static final int HEDGE_TOKENS = 3;

  private static final long TOKEN_NS = 5_000_000_000L;
  private static final int TOKENS = 8;
  private static final int MOST_DEBT = 4;

  private final long capacityNs;
  private final Map<Integer, Long> restsUntilNs = new HashMap<>();

  /** When it had or will have no token and no debt. */
  private final AtomicLong emptyAtNs;

  Budget(long nowNs) {
    this(TOKENS, nowNs);
  }

  Budget(int tokens, long nowNs) {
    this(tokens * TOKEN_NS, new AtomicLong(nowNs - tokens * TOKEN_NS));
  }

  private Budget(long capacityNs, AtomicLong emptyAtNs) {
    this.capacityNs = capacityNs;
    this.emptyAtNs = emptyAtNs;
  }

  /** Any thread may call this. */
  Budget forAJob() {
    return new Budget(capacityNs, emptyAtNs);
  }

  boolean trySpend(int tokens, long nowNs) {
    boolean hasThem = nowNs - emptyAtNs.get() >= tokens * TOKEN_NS;
    if (hasThem) {
      spend(tokens, nowNs);
    }
    return hasThem;
  }

  void spend(int tokens, long nowNs) {
    long beforeNs;
    long leftNs;
    do {
      beforeNs = emptyAtNs.get();
      leftNs = Math.min(nowNs - beforeNs, capacityNs) - tokens * TOKEN_NS;
    } while (!emptyAtNs.compareAndSet(beforeNs, nowNs - Math.max(leftNs, -MOST_DEBT * TOKEN_NS)));
  }

  boolean isSpent(long nowNs) {
    return nowNs - emptyAtNs.get() < TOKEN_NS;
  }

  boolean isInDebt(long nowNs) {
    return nowNs - emptyAtNs.get() < 0;
  }

  /** The pause before a retry, given the delay that a node has named, or 0. */
  int pauseMs(Backoff backoff, int namedMs, long nowNs) {
    if (namedMs > 0 || (!backoff.isAtItsLongest() && !trySpend(1, nowNs))) {
      backoff.skipToTheLongest();
    }
    return Math.max(backoff.nextMs(), namedMs);
  }

  void rest(int node, long untilNs) {
    restsUntilNs.put(node, untilNs);
  }

  /** For when the nodes' numbers have changed. */
  void endRests() {
    restsUntilNs.clear();
  }

  /** How long the node is yet to be left alone. */
  long restNs(int node, long nowNs) {
    Long untilNs = restsUntilNs.get(node);
    return untilNs == null ? 0 : Math.max(0, untilNs - nowNs);
  }

  /** How long until any of so many nodes may be asked. */
  long leastRestNs(int nodes, long nowNs) {
    long leastNs = Long.MAX_VALUE;
    for (int node = 0; node < nodes; node++) {
      leastNs = Math.min(leastNs, restNs(node, nowNs));
    }
    return leastNs;
  }

  /** The same order, but those that rest come last, as their rests end. */
  List<Integer> restingLast(List<Integer> order, long nowNs) {
    List<Integer> sorted = new ArrayList<>();
    for (int node : order) {
      int at = sorted.size();
      while (at > 0 && restNs(sorted.get(at - 1), nowNs) > restNs(node, nowNs)) {
        at--;
      }
      sorted.add(at, node);
    }
    return sorted;
  }
}
