package fleetwarm.node.serve;

import fleetwarm.node.replica.View;
import fleetwarm.node.store.Build;
import fleetwarm.node.store.BuildId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves the followers of one build and cohort. Any thread hands it polls and views; it works them
 * off in turns, on one worker at a time, so a crowd that arrives together shares one batch.
 */
final class Channel {
  /** An edition that was extended this recently is good enough to boot from. */
  private static final long FRESH_MS = 250;

  final BuildId build;
  final Reports reports;
  final Ranking ranking;

  /** When an instance last booted or published here. */
  volatile long wantedAtMs;

  volatile long usedAtMs;

  private final Workshop shop;
  private final Editions editions;
  private final Press press;
  private final Consumer<Poll> reroute;
  private final List<Poll> held = new ArrayList<>();
  private volatile long bootedAtMs;
  private volatile boolean wanted;
  private volatile boolean urgent;
  private volatile boolean shedding;
  private volatile boolean closed;
  private volatile int followers;

  // Guarded by this.
  private final List<Poll> inbox = new ArrayList<>();
  private @Nullable View latest;
  private boolean hasWork;
  private boolean working;

  /** {@code reroute} takes the polls that are left when the channel closes. */
  Channel(Workshop shop, BuildId build, String cohort, Consumer<Poll> reroute) {
    this.shop = shop;
    this.build = build;
    this.reroute = reroute;
    reports = new Reports(shop, build, cohort);
    ranking = new Ranking(cohort, reports.tallies);
    editions = new Editions(shop, build);
    press = new Press(shop, editions, reports.tallies, ranking, this::wake);
    usedAtMs = shop.nowMs();
    wantedAtMs = usedAtMs;
    bootedAtMs = usedAtMs;
  }

  /** Has a pack kept ready from now on. */
  void want() {
    wanted = true;
    wantedAtMs = shop.nowMs();
  }

  /** Has a pack built at once, without waiting for publishes to pause. */
  void warm() {
    urgent = true;
    want();
  }

  /** Whether no pack is left to wait for. */
  boolean isWarm() {
    return closed || editions.current() != null;
  }

  /** Answers on the calling thread if the pack is at hand; returns whether it was. */
  boolean boot(Poll poll) {
    want();
    bootedAtMs = wantedAtMs;
    reports.countBoot();
    Edition pack = editions.current();
    if (pack == null) {
      return false;
    }
    Edition.State state = pack.state();
    if (state.covered() < shop.shelf().build(build.fingerprint()).lastSequence()
        && shop.nowMs() - state.extendedAtMs() > FRESH_MS) {
      return false;
    }
    poll.call().send(state.position(), reports.oneIn(), crowd(), pack.after(poll.chain(), state));
    return true;
  }

  /** The view must be complete for every poll but a boot, and no older than the last one. */
  synchronized void submit(View view, List<Poll> polls) {
    latest = view;
    inbox.addAll(polls);
    wake();
  }

  /** Frees the editions, until the next boot or publish. */
  void shed() {
    wanted = false;
    shedding = true;
  }

  void close() {
    closed = true;
    wake();
  }

  long weight() {
    return shedding ? 0 : editions.weight();
  }

  int followers() {
    return followers;
  }

  /** Followers who are busy with an answer hold no poll, so those who just booted count too. */
  private int crowd() {
    return Math.max(followers, reports.recentBoots());
  }

  private synchronized void wake() {
    hasWork = true;
    if (!working && latest != null) {
      working = true;
      shop.workers().execute(this::work);
    }
  }

  private void work() {
    View view;
    synchronized (this) {
      view = latest;
      held.addAll(inbox);
      inbox.clear();
      hasWork = false;
    }
    if (view != null) {
      takeTurn(view);
    }
    synchronized (this) {
      working = false;
      if (hasWork) {
        wake();
      }
    }
  }

  private void takeTurn(View view) {
    // Read after the view was taken: if the epoch is still ours, the view has none of the next.
    Build now = shop.shelf().build(build.fingerprint());
    if (closed || !now.id().equals(build)) {
      held.forEach(reroute);
      held.clear();
      return;
    }
    if (shedding) {
      editions.clear();
    }
    press.collect();
    if (urgent) {
      urgent = false;
      press.start(now, view);
    }
    // Those furthest behind come first, so that an edition made for them serves the rest too.
    held.sort(Comparator.comparingLong(poll -> view.reachedBy(poll.bookmark())));
    followers = held.size();
    held.removeIf(poll -> serve(poll, view, now));
    if (wanted) {
      press.keepFresh(now, view, bootedAtMs);
    }
    editions.prune();
    shedding = false;
    reports.saveIfDue();
  }

  /** Returns whether the poll has been answered. */
  private boolean serve(Poll poll, View view, Build now) {
    long reached = view.reachedBy(poll.bookmark());
    boolean hasRead = poll.chain() != 0 && !poll.isBoot();
    Edition edition = hasRead ? editions.continuing(poll.chain(), reached) : null;
    if (edition == null && !poll.isBoot() && reached >= now.lastSequence()) {
      return answer(poll, view.position(), List.of());
    }
    if (edition == null) {
      edition = hasRead && reached > 0 ? editions.startingBy(reached) : editions.current();
    }
    if (edition == null) {
      press.start(now, view);
      return false;
    }
    edition.usedAtMs = shop.nowMs();
    edition.extendTo(view);
    Edition.State state = edition.state();
    return answer(poll, state.position(), edition.after(poll.chain(), state));
  }

  private boolean answer(Poll poll, byte[] position, List<SharedSegment> segments) {
    if (segments.isEmpty() && shop.nowMs() < poll.deadlineMs()) {
      return false;
    }
    poll.call().send(position, reports.oneIn(), crowd(), segments);
    return true;
  }
}
