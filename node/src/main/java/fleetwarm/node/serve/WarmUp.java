package fleetwarm.node.serve;

import fleetwarm.node.store.Build;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Has the packs of the latest builds pressed while a node catches up. A herd may be waiting for it,
 * and a cold process can need seconds for a pack.
 */
final class WarmUp {
  private static final int BUILDS = 4;

  /** Builds last used this long before the latest one belong to an earlier deploy. */
  private static final long STALE_MS = 600_000;

  /** How long after catching up a node waits for its packs at most. */
  private static final long PATIENCE_MS = 10_000;

  private final Workshop shop;
  private final List<Channel> cold = new ArrayList<>();
  private long deadlineMs;
  private volatile boolean done;

  WarmUp(Workshop shop, Usage usage, Channels channels) {
    this.shop = shop;
    List<Build> latest =
        shop.shelf().builds().stream()
            .filter(build -> build.entries() > 0)
            .sorted(Comparator.comparingLong(usage::lastUsedMs).reversed())
            .limit(BUILDS)
            .toList();
    for (Build build : latest) {
      if (usage.lastUsedMs(latest.get(0)) - usage.lastUsedMs(build) < STALE_MS) {
        usage
            .cohorts(build)
            .forEach(cohort -> cold.add(channels.of(build.id().fingerprint(), cohort)));
      }
    }
    cold.forEach(Channel::warm);
    deadlineMs = shop.nowMs() + PATIENCE_MS;
    done = cold.isEmpty();
  }

  /** Call from one thread. */
  void advance(boolean caughtUp) {
    if (done) {
      return;
    }
    if (!caughtUp) {
      deadlineMs = shop.nowMs() + PATIENCE_MS;
    }
    cold.removeIf(Channel::isWarm);
    if (cold.isEmpty() || shop.nowMs() >= deadlineMs) {
      cold.clear();
      done = true;
    }
  }

  /** Any thread may call this. */
  boolean isDone() {
    return done;
  }
}
