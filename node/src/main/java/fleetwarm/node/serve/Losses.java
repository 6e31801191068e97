package fleetwarm.node.serve;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Counts an election's lost seeders. Seeding may be what kills them, so each replacement waits
 * longer, and in the end there is none. A loss is only suspected until the place is given away: it
 * may be this node that was paused or cut off.
 */
final class Losses {
  /** Once so many seeders that ended without a word have been replaced, no more are. */
  static final int MOST_DEATHS = 10;

  private static final int FREE_LOSSES = 4;
  private static final int MOST_SUSPECTED = 64;

  private record Loss(long atMs, boolean isDeath) {}

  /** By the seeder's id, the oldest first. */
  private final Map<Long, Loss> suspected = new LinkedHashMap<>();

  private int losses;
  private int deaths;

  void suspect(long id, boolean isDeath, long nowMs) {
    if (suspected.size() < MOST_SUSPECTED) {
      suspected.put(id, new Loss(nowMs, isDeath));
    }
  }

  boolean suspects(long id) {
    return suspected.containsKey(id);
  }

  void takeBack(long id) {
    suspected.remove(id);
  }

  /** This node has given a place away. */
  void confirm() {
    deaths += (int) suspected.values().stream().filter(Loss::isDeath).count();
    losses += suspected.size();
    suspected.clear();
  }

  /** Takes the counts of a node that has given places away. */
  void learn(Round stored) {
    for (int known = losses; known < stored.losses() && !suspected.isEmpty(); known++) {
      suspected.remove(suspected.keySet().iterator().next());
    }
    losses = stored.losses();
    deaths = stored.deaths();
  }

  Round inRound(int count) {
    return Round.open(count, losses, deaths);
  }

  boolean areAny() {
    return losses > 0;
  }

  boolean areTooMany() {
    return deaths >= MOST_DEATHS;
  }

  boolean allowAnother(long nowMs) {
    int excess = losses + suspected.size() - FREE_LOSSES;
    long pauseMs = excess > 0 ? Election.pauseMs(excess - 1) : 0;
    return !areTooMany()
        && suspected.values().stream().allMatch(loss -> nowMs - loss.atMs >= pauseMs);
  }
}
