package fleetwarm.node.serve;

import fleetwarm.node.replica.View;
import fleetwarm.node.store.Build;
import fleetwarm.protocol.Hash;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a channel's pack is built anew, and has it built. Pauses are multiples of what the
 * last pack cost, so pressing takes a bounded share of a core whatever the size of the build.
 */
final class Press {
  /** A build that gained nothing for so long has probably been seeded. */
  private static final long QUIET_MS = 300;

  /** A larger build must be quiet for longer, since a pack built too early wastes more. */
  private static final long ENTRIES_PER_QUIET_MS = 15;

  private static final long MAX_UNASKED_ENTRIES = 100_000;
  private static final int PAUSE_IF_MUCH_CHANGED = 4;
  private static final int PAUSE_IF_LITTLE_CHANGED = 30;
  private static final long MIN_COST_MS = 10;

  /** The outcome of a run. It has no edition if the pack would have been the same. */
  private record Pressed(
      @Nullable Edition edition,
      List<Hash> plan,
      long entries,
      long reports,
      long costMs,
      long atMs) {}

  private final Workshop shop;
  private final Editions editions;
  private final Tallies tallies;
  private final Ranking ranking;
  private final Runnable whenDone;
  private @Nullable CompletableFuture<Pressed> running;
  private Pressed last;
  private long entriesSeen;
  private long grewAtMs;

  /** {@code whenDone} must lead to a call of {@link #collect}. */
  Press(Workshop shop, Editions editions, Tallies tallies, Ranking ranking, Runnable whenDone) {
    this.shop = shop;
    this.editions = editions;
    this.tallies = tallies;
    this.ranking = ranking;
    this.whenDone = whenDone;
    last = new Pressed(null, List.of(), 0, 0, 0, shop.nowMs());
  }

  /** Installs the pack that has been built, if there is one. */
  void collect() {
    if (running != null && running.isDone()) {
      Pressed done = running.join();
      running = null;
      if (done.edition() != null) {
        editions.install(done.edition());
      }
      last =
          new Pressed(
              null, done.plan(), done.entries(), done.reports(), done.costMs(), done.atMs());
    }
  }

  /** Builds a pack in advance if that is worth it. */
  void keepFresh(Build build, View view, long bootedAtMs) {
    if (build.entries() != entriesSeen) {
      entriesSeen = build.entries();
      grewAtMs = shop.nowMs();
    }
    long quietMs = Math.max(QUIET_MS, entriesSeen / ENTRIES_PER_QUIET_MS);
    boolean isQuiet = shop.nowMs() - grewAtMs >= quietMs && entriesSeen <= MAX_UNASKED_ENTRIES;
    boolean isDue =
        editions.current() == null ? isQuiet : (isQuiet || bootedAtMs > last.atMs()) && isStale();
    if (isDue) {
      start(build, view);
    }
  }

  private boolean isStale() {
    long gained = entriesSeen - last.entries();
    int pause = gained > last.entries() / 4 ? PAUSE_IF_MUCH_CHANGED : PAUSE_IF_LITTLE_CHANGED;
    return (gained > 0 || tallies.version() != last.reports())
        && shop.nowMs() - last.atMs() >= pause * last.costMs();
  }

  /** Does nothing while a pack is being built. */
  void start(Build build, View view) {
    if (running != null) {
      return;
    }
    List<Hash> served = editions.current() == null ? null : last.plan();
    boolean hasTail = build.entries() != last.entries();
    CompletableFuture<Pressed> future = new CompletableFuture<>();
    running = future;
    shop.presses()
        .execute(
            () -> {
              future.complete(press(build, view, hasTail ? null : served));
              whenDone.run();
            });
  }

  private Pressed press(Build build, View view, @Nullable List<Hash> served) {
    long startMs = shop.nowMs();
    long reports = tallies.version();
    List<Hash> plan = PackPlan.names(shop.shelf(), build.id(), ranking);
    Edition edition = plan.equals(served) ? null : Edition.ofPack(shop, build.id(), plan, view);
    long costMs = Math.max(MIN_COST_MS, shop.nowMs() - startMs);
    return new Pressed(edition, plan, build.entries(), reports, costMs, shop.nowMs());
  }
}
