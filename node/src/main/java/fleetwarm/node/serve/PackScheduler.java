package fleetwarm.node.serve;

import fleetwarm.node.replica.View;
import fleetwarm.node.serve.Edition.Progress;
import fleetwarm.node.store.Holding;
import fleetwarm.protocol.Variants;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a channel's pack is built anew, and has it built. Pauses are multiples of what the
 * last pack cost, so building takes a bounded share of a core whatever the size of the build.
 */
final class PackScheduler {
  /** A build that gained nothing for so long has probably been seeded. */
  private static final long QUIET_MS = 300;

  /** A larger build must be quiet for longer, since a pack built too early wastes more. */
  private static final long ENTRIES_PER_QUIET_MS = 15;

  private static final long MAX_UNASKED_ENTRIES = 100_000;
  private static final int PAUSE_IF_MUCH_CHANGED = 4;
  private static final int PAUSE_IF_LITTLE_CHANGED = 30;

  /** That pause doubles with each such plan in a row: in a rollout, reports never stop. */
  private static final int MOST_DOUBLINGS = 6;

  private static final long LONGEST_PAUSE_MS = 300_000;

  /** A large pack is soon stale again while its build grows, and new entries reach it anyway. */
  private static final long PAUSE_WHILE_SEEDED_MS = 60_000;

  /** Once a build has gained nothing for so long, every node has a pack of the same entries. */
  private static final long SETTLED_MS = 120_000;

  /** To send so many packs uncompressed takes less time than to compress one. */
  private static final int FEW_BOOTS = 4;

  private static final long MIN_COST_MS = 10;
  private static final long HARDLY_BEGUN_BYTES = 6 << 20;

  /** What a pack was begun with. */
  private record Basis(long entries, long reports) {}

  private final ServingContext context;
  private final Editions editions;
  private final Reports reports;
  private final Runnable afterSlice;

  /** Stored packs that have yet to be loaded, the oldest first. */
  private final Queue<StoredPack> unloaded = new ArrayDeque<>();

  private @Nullable PackJob running;
  private @Nullable PackJob rest;
  private volatile boolean isStuck;
  private Basis begun = new Basis(0, 0);
  private Basis last = begun;
  private volatile long servedBytes;
  private long servedDigest;
  private @Nullable PlanSample servedSample;
  private long servedAtMs;
  private boolean wasHurried;
  private long lastCostMs;
  private long lastAtMs;
  private long entriesSeen;
  private long grewAtMs;
  private int doublings;

  /** {@code afterSlice} must lead to a call of {@link #collect}. */
  PackScheduler(ServingContext context, Editions editions, Reports reports, Runnable afterSlice) {
    this.context = context;
    this.editions = editions;
    this.reports = reports;
    this.afterSlice = afterSlice;
    lastAtMs = context.nowMs();
  }

  /** How the edition is getting on if its job is running, while nobody else may extend it. */
  @Nullable Progress progressOf(Edition edition) {
    if (rest != null && rest.edition.equals(edition) && rest.progress() == Progress.MORE) {
      return Progress.MORE;
    }
    return running != null && running.edition.equals(edition) ? running.progress() : null;
  }

  /**
   * Installs the pack that has been built, if there is one. A first pack that has run out of room
   * is served as far as it goes, and waits for more; a later one is given up.
   */
  void collect() {
    PackJob job = running;
    Progress progress = job == null ? Progress.MORE : job.progress();
    if (job == null || progress == Progress.MORE) {
      return;
    }
    begun = new Basis(job.madeOf().entries(), begun.reports());
    boolean isServed = job.edition.equals(editions.current());
    if (progress == Progress.DONE) {
      servedDigest = job.digest();
      servedSample = job.sample();
      servedAtMs = context.nowMs();
      servedBytes = job.madeOf().bytes();
      wasHurried = job.wasHurried();
      if (!isServed) {
        editions.install(job.edition);
      }
    } else if (isServed && !job.edition.isClosed()) {
      isStuck = !context.hasRoom(job.edition.build, /* forPack= */ true);
      if (!isStuck) {
        job.resume();
      }
      return;
    } else {
      job.edition.close();
    }
    // A pack that was given up is tried again after the usual pause.
    if (progress == Progress.DONE || job.wasNeedless()) {
      boolean isLittle = !isServed && !hasChangedMuch(begun.entries());
      doublings = isLittle ? Math.min(doublings + 1, MOST_DOUBLINGS) : 0;
      last = begun;
    }
    lastCostMs = Math.max(MIN_COST_MS, job.costMs());
    lastAtMs = context.nowMs();
    end();
  }

  /** Whether a slice is under way, at whose end the channel is woken. */
  boolean isWriting() {
    return running != null && running.progress() == Progress.MORE;
  }

  /** Whether a first pack waits for room. Any thread may ask. */
  boolean isStuck() {
    return isStuck;
  }

  /** Whether most of the build has come since its pack was planned. Any thread may ask. */
  boolean isOutgrown(Holding build) {
    return build.bytes() > 2 * servedBytes + context.room().budgets.sliceBytes();
  }

  /**
   * Has newcomers read the next pack as it grows, if the present one is outgrown. What follows a
   * pack is neither hottest first nor stored, so a download could not go on in it after a restart.
   */
  void renewIfOutgrown(Holding build, View view) {
    if (isOutgrown(build)) {
      if (context.room().hasRoomForUnasked(build, context.nowMs())) {
        start(build, view);
      }
      if (running != null && !running.edition.equals(editions.current())) {
        editions.install(running.edition);
      }
    }
  }

  /** Builds a pack in advance if that is worth it. */
  void keepFresh(Holding build, View view, long bootedAtMs) {
    if (build.entries() != entriesSeen) {
      entriesSeen = build.entries();
      grewAtMs = context.nowMs();
    }
    boolean isQuiet = !awaitsQuiet() && entriesSeen <= MAX_UNASKED_ENTRIES;
    boolean hasWaited =
        !context.room().isLarge(build) || context.nowMs() - lastAtMs >= PAUSE_WHILE_SEEDED_MS;
    boolean isWanted = isQuiet || (bootedAtMs > lastAtMs && hasWaited);
    boolean isDue = editions.current() == null ? isQuiet : isWanted && isStale(build);
    if (!unloaded.isEmpty()
        || (isDue && running == null && context.room().hasRoomForUnasked(build, context.nowMs()))) {
      start(build, view);
    }
  }

  /** Whether the build has only just grown. */
  boolean awaitsQuiet() {
    return context.nowMs() - grewAtMs < Math.max(QUIET_MS, entriesSeen / ENTRIES_PER_QUIET_MS);
  }

  private boolean hasChangedMuch(long entries) {
    return entries - last.entries() > last.entries() / 4;
  }

  private boolean isStale(Holding build) {
    // The stocker would store a pack for this, and the channel would then build it once more.
    boolean isSoonStocked =
        build.bytes() - servedBytes > context.room().budgets.sliceBytes()
            && context.nowMs() - grewAtMs >= PackStocker.QUIET_MS / 2;
    long settledAtMs = grewAtMs + SETTLED_MS;
    boolean hasSettled =
        build.bytes() > servedBytes && lastAtMs < settledAtMs && context.nowMs() >= settledAtMs;
    long gained = entriesSeen - last.entries();
    int pause =
        hasChangedMuch(entriesSeen) || isSoonStocked
            ? PAUSE_IF_MUCH_CHANGED
            : PAUSE_IF_LITTLE_CHANGED << doublings;
    return (gained > 0 || hasSettled || wasHurried || reports.version() != last.reports())
        && context.nowMs() - lastAtMs >= Math.min(pause * lastCostMs, longestPauseMs());
  }

  private long longestPauseMs() {
    return Math.max(LONGEST_PAUSE_MS, PAUSE_IF_LITTLE_CHANGED * lastCostMs);
  }

  /**
   * Loads a stored pack, or else builds one. Does nothing while a pack is under way, or others have
   * the permits, files or room.
   */
  void start(Holding build, View view) {
    if (running != null || !context.room().spool.hasFilesLeft()) {
      return;
    }
    boolean isFirst = editions.current() == null;
    if (isFirst && unloaded.isEmpty()) {
      unloaded.addAll(context.room().spool.packs.of(build.id(), reports.cohort));
    }
    StoredPack stored = unloaded.poll();
    boolean mayHurry = isFirst && stored == null;
    PackJob next = new PackJob(context, build, view, () -> mayHurry && mustHurry(), afterSlice);
    if (stored == null
        && context.room().isLarge(build)
        && !context.room().permits.take(afterSlice, next::unwrittenBytes)) {
      return;
    }
    begun = new Basis(build.entries(), reports.version());
    running = next;
    if (isFirst) {
      editions.install(running.edition);
    }
    if (stored != null) {
      running.load(stored);
    } else {
      running.start(reports, isFirst || wasHurried ? plan -> false : needlessFor(build));
    }
  }

  /**
   * Begins a pack for followers whose download has broken at another one. Returns null if the last
   * such pack is under way, or other work has no room: they then read the present one.
   */
  @Nullable Edition startWithout(Variants had, Holding build, View view) {
    if ((rest != null && rest.progress() == Progress.MORE)
        || context.room().permits.areAwaited()
        || !context.room().spool.hasFilesLeft()
        || !context.hasRoom(build.id(), /* forPack= */ true)) {
      return null;
    }
    PackJob job = new PackJob(context, build, view, () -> false, afterSlice);
    Edition added = editions.addSide(job.edition.without(had));
    if (added != null) {
      rest = job;
      job.start(reports, plan -> false);
    }
    return added;
  }

  /** What a build has gained since its pack follows that pack anyway. */
  private Predicate<PackPlan> needlessFor(Holding build) {
    long gainedBytes = build.bytes() - servedBytes;
    long digest = servedDigest;
    PlanSample sample = servedSample;
    if (sample != null
        && context.room().isLarge(build)
        && gainedBytes <= Math.min(context.room().budgets.sliceBytes(), servedBytes / 16)
        && (gainedBytes == 0 || context.nowMs() - grewAtMs < SETTLED_MS)
        && context.nowMs() - servedAtMs < PackStocker.REPLAN_MS) {
      return plan -> sample.willDoFor(plan.sample());
    }
    return plan -> gainedBytes == 0 && plan.digest() == digest;
  }

  /** Half of a pack's time is compression, which can be made up for once no other pack waits. */
  private boolean mustHurry() {
    return reports.recentBoots() <= FEW_BOOTS && context.room().permits.areShort();
  }

  /**
   * Gives up a first pack that has hardly begun, if others wait for its permit or thread. A waiting
   * client asks every node, so several may begin its pack at once, of which it reads one.
   */
  void makeWay() {
    if (running != null
        && running.edition.equals(editions.current())
        && running.progress() == Progress.MORE
        && running.edition.bytes() < HARDLY_BEGUN_BYTES
        && !running.edition.isDownloaded()
        && (context.room().permits.areAwaited() || context.room().presses.areAwaited())) {
      close();
      editions.prune();
    }
  }

  void close() {
    if (running != null) {
      running.edition.close();
      end();
    }
  }

  private void end() {
    running = null;
    isStuck = false;
    context.room().permits.giveBack(afterSlice);
  }
}
