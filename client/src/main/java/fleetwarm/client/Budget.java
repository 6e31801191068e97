package fleetwarm.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What one client may spend on hedges and retries, and which nodes have asked to be left alone.
 *
 * <p>A {@link Race} may always ask one node more than a minority, since the promises need that
 * much. Each further node takes tokens, and so does each hedge that has replaced a held poll. Only
 * those can leave the budget in debt. It is handed the time, and belongs to one thread.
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
  private long emptyAtNs;

  Budget(long nowNs) {
    this(TOKENS, nowNs);
  }

  Budget(int tokens, long nowNs) {
    capacityNs = tokens * TOKEN_NS;
    emptyAtNs = nowNs - capacityNs;
  }

  boolean trySpend(int tokens, long nowNs) {
    boolean hasThem = nowNs - emptyAtNs >= tokens * TOKEN_NS;
    if (hasThem) {
      spend(tokens, nowNs);
    }
    return hasThem;
  }

  void spend(int tokens, long nowNs) {
    long leftNs = Math.min(nowNs - emptyAtNs, capacityNs) - tokens * TOKEN_NS;
    emptyAtNs = nowNs - Math.max(leftNs, -MOST_DEBT * TOKEN_NS);
  }

  boolean isInDebt(long nowNs) {
    return nowNs - emptyAtNs < 0;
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

  /** Leaves out the nodes that rest, unless all do. */
  List<Integer> withoutResting(List<Integer> order, long nowNs) {
    List<Integer> awake = new ArrayList<>();
    for (int node : order) {
      if (restNs(node, nowNs) == 0) {
        awake.add(node);
      }
    }
    return awake.isEmpty() ? order : awake;
  }
}
