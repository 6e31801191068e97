package fleetwarm.node.serve;

import fleetwarm.node.store.Holding;
import fleetwarm.node.store.StandIns;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.ToLongFunction;

/**
 * Has the packs of the latest builds loaded or built while a node catches up. A herd may be waiting
 * for it, and a cold process can need seconds for a pack.
 */
final class WarmUp {
  private static final int BUILDS = 4;

  /** Builds last used this long before the latest one belong to an earlier deploy. */
  private static final long STALE_MS = 600_000;

  /** How long after catching up a node waits for its packs at most. */
  private static final long PATIENCE_MS = 5_000;

  private static final int COHORTS = 4;

  private final ServingContext context;
  private final Usage usage;
  private final Channels channels;
  private final Queue<Channel> cold = new ConcurrentLinkedQueue<>();
  private final boolean knewItsBuilds;
  private boolean caughtUp;
  private long deadlineMs;
  private volatile boolean listed;
  private volatile boolean done;

  WarmUp(ServingContext context, Usage usage, Channels channels) {
    this.context = context;
    this.usage = usage;
    this.channels = channels;
    List<Holding> latest = latest(usage::lastUsedMs);
    for (Holding build : latest) {
      if (usage.lastUsedMs(latest.get(0)) - usage.lastUsedMs(build) < STALE_MS) {
        usage.cohorts(build).forEach(cohort -> warm(build, cohort));
      }
    }
    knewItsBuilds = !cold.isEmpty();
    listed = knewItsBuilds;
  }

  private List<Holding> latest(ToLongFunction<Holding> age) {
    return context.shelf().builds().stream()
        .filter(build -> build.entries() > 0 && !StandIns.include(build.id().fingerprint()))
        .sorted(Comparator.comparingLong(age).reversed())
        .limit(BUILDS)
        .toList();
  }

  private void warm(Holding build, String cohort) {
    Channel channel = channels.of(build.id().fingerprint(), cohort);
    channel.warm();
    cold.add(channel);
  }

  /** A node on a new disk knows nothing of use, so it goes by the log and by who published. */
  private void warmWhatWasPulled() {
    for (Holding build : latest(Holding::lastSequence)) {
      Set<String> cohorts = new LinkedHashSet<>(usage.cohorts(build));
      context
          .shelf()
          .forEachRoutine(
              build.id(),
              routine ->
                  routine.forEach(
                      listing -> {
                        if (cohorts.size() < COHORTS) {
                          cohorts.add(listing.cohort());
                        }
                      }));
      cohorts.forEach(cohort -> warm(build, cohort));
    }
    listed = true;
  }

  /** Call from one thread, from the moment that the node has caught up. */
  void advance() {
    if (isDone()) {
      return;
    }
    if (!caughtUp) {
      caughtUp = true;
      deadlineMs = context.nowMs() + PATIENCE_MS;
      if (!knewItsBuilds) {
        context.presses().execute(this::warmWhatWasPulled);
      }
    }
    cold.removeIf(Channel::isWarm);
    if ((listed && cold.isEmpty()) || context.nowMs() >= deadlineMs) {
      cold.clear();
      done = true;
    }
  }

  /**
   * Any thread may call this, once the node has caught up. A new cluster has nothing to wait for.
   */
  boolean isDone() {
    if (!done && context.shelf().builds().isEmpty()) {
      done = true;
    }
    return done;
  }
}
