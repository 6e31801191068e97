package fleetwarm.node.serve;

import fleetwarm.node.replica.FeedLag;
import fleetwarm.node.replica.View;
import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.Holding;
import fleetwarm.protocol.Heartbeat;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves the followers of one build and cohort. Any thread hands it polls and views; it works them
 * off in turns, on one worker at a time, so a crowd that arrives together shares one batch.
 */
final class Channel {
  /** Idle polls are looked at this often at least, to notice clients that have hung up. */
  private static final long REST_MS = 1_000;

  /** After a turn that wrote so much, it takes its turns apart from the quiet channels. */
  private static final long BULKY_BYTES = 32 << 10;

  private static final long BULKY_MS = 2_000;

  /** A reader of a growing pack asks for more within this time. */
  private static final long DESERTED_MS = 250;

  /** For a view that vouches for no heartbeat. */
  static final long UNVOUCHED = Long.MIN_VALUE;

  /** A poll, and the end of the view that came with it. */
  private static final class Held {
    final Poll poll;
    final long needed;
    final long phaseMs;

    /** Since when it has had news to wait for. */
    long dueSinceMs = Long.MAX_VALUE;

    /** The first is due at once, or it could take a whole interval. */
    long heartbeatDueMs = UNVOUCHED + 1;

    boolean awaitsHeartbeats;

    Held(Poll poll, long needed, long phaseMs) {
      this.phaseMs = phaseMs;
      this.poll = poll;
      this.needed = needed;
    }
  }

  final BuildId build;
  final String cohort;
  final Reports reports;

  /** When an instance last booted or published here. */
  volatile long wantedAtMs;

  volatile long usedAtMs;

  /** When an instance last booted here, or waited for an edition. */
  volatile long awaitedAtMs = Long.MIN_VALUE;

  private final ServingContext context;
  private final Editions editions;
  private final PackScheduler scheduler;
  private final FeedLag lag;
  private final Rhythm rhythm;
  private final Consumer<Poll> reroute;
  private final List<Held> held = new ArrayList<>();
  private final AtomicInteger connectedReaders = new AtomicInteger();
  private final AtomicInteger connectedPublishers = new AtomicInteger();
  private final AtomicInteger heldBoots = new AtomicInteger();
  private long restUntilMs = Long.MIN_VALUE;
  private long behindSinceMs = Long.MAX_VALUE;
  private volatile long wokenAtMs;
  private volatile long restingAt;
  private volatile long heartbeatDueMs = Long.MAX_VALUE;
  private volatile long dormantUntilMs = Long.MIN_VALUE;
  private volatile long bulkyUntilMs = Long.MIN_VALUE;
  private volatile long bootedAtMs;
  private volatile boolean wanted;
  private volatile boolean urgent;
  private volatile boolean isWarming;
  private volatile boolean closed;
  private volatile int followers;
  private volatile int publishers;

  // Guarded by this.
  private final List<Held> inbox = new ArrayList<>();
  private @Nullable View latest;
  private long vouchedAtMs = UNVOUCHED;
  private long arrivals;
  private boolean hasWork;
  private boolean working;

  /** {@code reroute} takes the polls that are left when the channel closes. */
  Channel(
      ServingContext context,
      BuildId build,
      String cohort,
      TallyCache tallies,
      FeedLag lag,
      Rhythm rhythm,
      Consumer<Poll> reroute) {
    this.context = context;
    this.build = build;
    this.lag = lag;
    this.rhythm = rhythm;
    this.reroute = reroute;
    this.cohort = cohort;
    reports = new Reports(tallies, build, cohort, context.nowMs());
    editions = new Editions(context, build);
    scheduler = new PackScheduler(context, editions, reports, this::wake);
    usedAtMs = context.nowMs();
    wantedAtMs = usedAtMs;
    bootedAtMs = usedAtMs;
  }

  /** Has a pack kept ready from now on. */
  void want() {
    wanted = true;
    wantedAtMs = context.nowMs();
  }

  /** Has a pack built at once, without waiting for publishes to pause. */
  void warm() {
    isWarming = true;
    urgent = true;
    want();
  }

  /** Whether no pack is left to wait for. */
  boolean isWarm() {
    Edition pack = editions.current();
    return closed || (pack != null && pack.state().isWhole());
  }

  /** Counts a boot as it arrives. */
  void expect(Poll poll) {
    want();
    bootedAtMs = wantedAtMs;
    awaitedAtMs = wantedAtMs;
    countConnection(poll);
    if (poll.chain() == 0) {
      reports.countBoot(poll.reply().isReader());
    }
  }

  /** Answers on the calling thread if a pack has all of the view; returns whether one had. */
  boolean boot(Poll poll, View view) {
    Edition pack = editions.current();
    Holding now = context.shelf().build(build.fingerprint());
    if (pack == null
        || (poll.chain() == 0 ? scheduler.isOutgrown(now) : !pack.knows(poll.chain()))) {
      return false;
    }
    Edition.State state = pack.state();
    long needed = Math.min(view.end(), now.lastSequence());
    return state.covered() >= needed
        && poll.send(pack, state, context.room().budgets.answerSegments(), crowd());
  }

  /**
   * The view must be complete for every poll but a partial one, and no older than the last one.
   *
   * @param askedAtMs when it was asked for, if it is complete and fresh; else {@link #UNVOUCHED}
   */
  synchronized void submit(View view, List<Poll> polls, long askedAtMs) {
    latest = view;
    if (polls.isEmpty() && !owesAHeartbeat(askedAtMs) && isDormant()) {
      return;
    }
    vouchedAtMs = Math.max(vouchedAtMs, askedAtMs);
    polls.forEach(this::countConnection);
    heldBoots.addAndGet((int) polls.stream().filter(Poll::isBoot).count());
    // Those furthest behind come first, so that an edition made for them serves the rest too.
    polls.stream()
        .sorted(Comparator.comparingLong(poll -> view.reachedBy(poll.bookmark())))
        .forEach(poll -> inbox.add(new Held(poll, view.end(), nextPhaseMs())));
    wake();
  }

  private long nextPhaseMs() {
    return rhythm.phaseMs(build.fingerprint().prefix(), arrivals++);
  }

  /** It goes on owing one until a view vouches for that. */
  boolean owesAHeartbeat(long atMs) {
    return heartbeatDueMs <= atMs;
  }

  /** Whether a turn would find nothing to do, as in most channels at most beats. */
  private boolean isDormant() {
    return !working
        && !urgent
        && context.nowMs() < dormantUntilMs
        && context.shelf().build(build.fingerprint()).lastSequence() == restingAt;
  }

  void close() {
    closed = true;
    wake();
  }

  long heapBytes() {
    return editions.heapBytes();
  }

  /** Whether it holds nothing but connected followers, who would only open it again. */
  boolean isBare() {
    return !wanted
        && editions.heapBytes() == 0
        && connectedReaders.get() + connectedPublishers.get() > 0;
  }

  /** Whether an instance is waiting for its pack to be written. */
  boolean isAwaited() {
    return heldBoots.get() > 0;
  }

  long fileBytes() {
    return editions.fileBytes();
  }

  boolean waitsForRoom() {
    return scheduler.isStuck();
  }

  int followers() {
    return followers;
  }

  private void countConnection(Poll poll) {
    if (!poll.isBesideAPack()) {
      poll.reply().countIn(poll.reply().isReader() ? connectedReaders : connectedPublishers);
    }
  }

  /**
   * Followers who are busy with an answer hold no poll, so those who just booted count too. Those
   * who have hung up do not. Connections alone would count a machine that vanished, for minutes.
   */
  private Poll.Crowd crowd() {
    int publishing = connectedPublishers.get();
    return new Poll.Crowd(
        reports.oneIn(),
        Math.min(Math.max(followers, reports.recentBoots()), publishing + connectedReaders.get()),
        Math.min(Math.max(publishers, reports.publishersBoots()), publishing));
  }

  private synchronized void wake() {
    hasWork = true;
    if (!working && latest != null) {
      working = true;
      wokenAtMs = context.nowMs();
      Runnable queued = context.begin(Steps.Step.QUEUE);
      if (context.nowMs() < bulkyUntilMs) {
        context.bulk().execute(() -> workInBulk(queued));
      } else {
        context.workers().execute(() -> work(queued));
      }
    }
  }

  private void workInBulk(Runnable queued) {
    context.room().noteWait(wokenAtMs, context.nowMs());
    work(queued);
  }

  private void work(Runnable queued) {
    queued.run();
    Runnable turn = context.begin(Steps.Step.TURN);
    View view;
    long askedAtMs;
    synchronized (this) {
      view = latest;
      askedAtMs = vouchedAtMs;
      vouchedAtMs = UNVOUCHED;
      if (held.addAll(inbox) || owesAHeartbeat(askedAtMs)) {
        restUntilMs = Long.MIN_VALUE;
      }
      inbox.clear();
      hasWork = false;
    }
    boolean hasMore = view != null && takeTurn(view, askedAtMs);
    turn.run();
    synchronized (this) {
      working = false;
      if (hasWork || hasMore) {
        wake();
      }
    }
  }

  /** Returns whether another turn should follow at once. */
  private boolean takeTurn(View view, long askedAtMs) {
    // Read after the view was taken: if the epoch is still ours, the view has none of the next.
    Holding now = context.shelf().build(build.fingerprint());
    if (closed || !now.id().equals(build)) {
      scheduler.close();
      editions.close();
      held.forEach(left -> reroute.accept(left.poll));
      held.clear();
      return false;
    }
    scheduler.collect();
    if (!isWarming && !isAwaited() && context.nowMs() - DESERTED_MS > awaitedAtMs) {
      scheduler.makeWay();
    }
    if (urgent && editions.current() == null) {
      scheduler.start(now, view);
    }
    urgent = urgent && editions.current() == null;
    boolean isResting = context.nowMs() < restUntilMs && now.lastSequence() == restingAt;
    if (!isResting || held.size() != followers) {
      followers = held.size();
      publishers = (int) held.stream().filter(each -> !each.poll.reply().isReader()).count();
    }
    Turn turn = new Turn(context, editions, scheduler, now, view, crowd());
    if (!isResting) {
      serveHeld(turn, now, view, askedAtMs);
    }
    if (wanted && lag.isCalm()) {
      scheduler.keepFresh(now, view, bootedAtMs);
    }
    boolean hasMore = turn.finish();
    // It counts even if the followers have given up waiting, since they are late elsewhere.
    behindSinceMs = hasMore ? Math.min(behindSinceMs, wokenAtMs) : Long.MAX_VALUE;
    if (hasMore) {
      lag.noteWait(behindSinceMs);
    }
    if (turn.writtenBytes() >= BULKY_BYTES) {
      bulkyUntilMs = context.nowMs() + BULKY_MS;
    }
    editions.prune();
    reports.age(context.nowMs());
    if (held.size() == heldBoots.get() && isAwaited() && scheduler.isWriting()) {
      dormantUntilMs = context.nowMs() + DESERTED_MS;
    } else {
      dormantUntilMs = wanted && scheduler.awaitsQuiet() ? Long.MIN_VALUE : restUntilMs;
    }
    return hasMore;
  }

  private boolean serve(Turn turn, Held waiting) {
    int idleBefore = turn.idle().size();
    boolean isAnswered = turn.serve(waiting.poll, waiting.needed);
    boolean isIdle = turn.idle().size() > idleBefore;
    waiting.awaitsHeartbeats = isIdle && Heartbeat.mostFor(waiting.poll.follow()) > 0;
    if (isIdle || waiting.poll.isBoot()) {
      waiting.dueSinceMs = Long.MAX_VALUE;
    } else {
      waiting.dueSinceMs = Math.min(waiting.dueSinceMs, wokenAtMs);
      lag.noteWait(waiting.dueSinceMs);
    }
    if (isAnswered && waiting.poll.isBoot()) {
      heldBoots.decrementAndGet();
    }
    return isAnswered;
  }

  /** They go behind the answers, for which followers have less patience. */
  private void sendHeartbeats(long askedAtMs) {
    long soonestMs = Long.MAX_VALUE;
    for (Held waiting : held) {
      if (waiting.awaitsHeartbeats) {
        if (waiting.heartbeatDueMs <= askedAtMs) {
          waiting.poll.heartbeat();
          waiting.heartbeatDueMs = Rhythm.nextDueMs(waiting.phaseMs, askedAtMs);
        }
        soonestMs = Math.min(soonestMs, waiting.heartbeatDueMs);
      }
    }
    heartbeatDueMs = soonestMs;
  }

  /** If all polls turn out idle, the next turns pass them over until the build or they change. */
  private void serveHeld(Turn turn, Holding now, View view, long askedAtMs) {
    held.removeIf(waiting -> serve(turn, waiting));
    sendHeartbeats(askedAtMs);
    if (turn.idle().size() < held.size()) {
      awaitedAtMs = context.nowMs();
    }
    restingAt = now.lastSequence();
    boolean mayRest = turn.idle().size() == held.size() && view.end() >= restingAt;
    restUntilMs = mayRest ? context.nowMs() + REST_MS : Long.MIN_VALUE;
    for (Poll poll : turn.idle()) {
      restUntilMs = Math.min(restUntilMs, poll.deadlineMs());
    }
  }
}
