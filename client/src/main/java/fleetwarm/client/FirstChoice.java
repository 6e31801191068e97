package fleetwarm.client;

import java.util.ArrayList;
import java.util.List;

/**
 * Says when a follower that has left its first node asks that one again. The times are random, so a
 * node that is back gets its share of the fleet gradually. It belongs to one thread.
 */
final class FirstChoice {
  static final long SOONEST_NS = 15_000_000_000L;
  static final long LATEST_NS = 60_000_000_000L;

  private boolean isAway;
  private long dueNs;

  /** Call it before each quiet poll, with the index of the node that the follower is at. */
  boolean isDue(int node, long nowNs) {
    boolean isDue = node != 0 && isAway && nowNs - dueNs >= 0;
    if (isDue || !isAway) {
      dueNs = nowNs + Chance.RANDOM.nextLong(SOONEST_NS, LATEST_NS);
    }
    isAway = node != 0;
    return isDue;
  }

  /** The order in which to ask then: if the first is still away, the follower stays where it is. */
  static <T> List<T> before(int node, List<T> links) {
    List<T> order = new ArrayList<>(links);
    order.add(1, order.remove(node));
    return order;
  }
}
