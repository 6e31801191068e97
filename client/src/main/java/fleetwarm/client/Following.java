package fleetwarm.client;

import fleetwarm.client.Download.Event;
import fleetwarm.codec.MalformedException;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Census;
import fleetwarm.protocol.Cursor;
import fleetwarm.protocol.Heartbeat;
import fleetwarm.protocol.Received;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.Segment;
import fleetwarm.protocol.SegmentReader;
import fleetwarm.protocol.Variants;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * The following of a build: the boot pack and then the feed, from one node while it serves well. It
 * is a state machine that is handed the time, does no I/O, and belongs to one thread.
 *
 * <p>It pauses, {@linkplain #ask asks}, {@linkplain Download downloads} the answer, and pauses
 * again. Beside a long download it makes {@link SidePolls}. Its driver calls {@link #ask} whenever
 * {@link #isDue}, and {@link #step} when that has said, or an {@link Exchange} has changed. {@link
 * Follower} drives it over sockets, and the node's simulation in simulated time.
 */
public final class Following {
  /** So many followers at one node may be downloading the pack together. */
  static final int HERD = 16;

  /** For the start of an answer, from whichever node, where links are fast. */
  static final int ANSWER_MS = 3_000;

  private static final long MS = 1_000_000;

  /** How late a long poll may be before another node is asked too. */
  private static final int POLL_SLACK_MS = 300;

  /** In debt it also sits out one lost heartbeat, which the promised 2 s have room for. */
  private static final int POLL_SLACK_IN_DEBT_MS = 700;

  private static final int SHORTEST_LONG_POLL_MS = 2_000;

  /** The shortest time between polls that bring nothing. */
  private static final int EMPTY_POLL_MS = 50;

  /** With as much again at random, the pause between polls while no node has room to hold one. */
  private static final int FULL_NODE_MS = 500;

  /** Between confirmations that no node holds. A fifth at random spreads a build's instances. */
  private static final int REVOKED_POLL_MS = 1_000;

  /** When it asks its first node again. A node that is back so gets its share gradually. */
  private static final int SOONEST_RETURN_MS = 15_000;

  private static final int RETURN_SPREAD_MS = 45_000;

  private final CacheClient.Config config;
  private final SharedState shared;
  private final Inbox inbox;
  private final Meters meters;
  private final Random random;
  private final SegmentReader reader;
  private final Backoff backoff;
  private final Budget budget;
  private final Patience patience = new Patience(ANSWER_MS);
  private final Caution caution = new Caution();
  private final SidePolls side;

  private Nodes nodes;
  private Pace pace;
  private int node;

  /** Null during a pause. */
  private @Nullable Download download;

  private long askedNs;
  private long resumeNs;
  private long returnNs;
  private byte[] position = Cursor.START.position();
  private Arrivals arrivals = new Arrivals();

  /** What the present or the next request asks to leave out. */
  private Variants had = Variants.NONE;

  private String toldState = "";
  private int failures;
  private int emptyAnswers;
  private int newsInARow;
  private boolean isConnected;
  private boolean isAway;
  private boolean isUnanswered;
  private boolean justBooted;
  private boolean hasCaughtUp;
  private boolean movedForSpeed;

  /** Whether it has had nothing but long polls since one of a random length. */
  private boolean isOutOfStep;

  /** Whether this request goes on at the node whose last answer broke. */
  private boolean resumes;

  /** Whether the present answer has brought a segment, and not by starting over again. */
  private boolean hasMadeHeadway;

  /** One that only receives, for a driver of the caller's own. */
  public Following(
      CacheClient.Config config, Receiver receiver, Nodes nodes, Random random, long nowNs) {
    this(config, new SharedState(receiver, SharedState.standardBudget()), nodes, random, nowNs);
  }

  Following(CacheClient.Config config, SharedState shared, Nodes nodes, Random random, long nowNs) {
    this(config, shared, new Budget(nowNs), nodes, random, nowNs);
  }

  Following(
      CacheClient.Config config,
      SharedState shared,
      Budget budget,
      Nodes nodes,
      Random random,
      long nowNs) {
    this.config = config;
    this.shared = shared;
    this.nodes = nodes;
    this.random = random;
    inbox = shared.inbox;
    meters = shared.meters;
    reader = new SegmentReader(config.fingerprint(), shared.catalog, shared.feedBudgetBytes());
    backoff = new Backoff(random);
    this.budget = budget;
    side = new SidePolls(config, shared, budget, random, nowNs);
    pace = new Pace(nodes.size(), nowNs);
    resumeNs = nowNs;
  }

  /** Whether its pause is over. It tells at once that revoked code has been dropped. */
  public boolean isDue(long nowNs) {
    return download == null
        && (nowNs - resumeNs >= 0
            || (shared.warmth.isRevoked() && !toldState.equals(shared.warmth.state())));
  }

  /** Makes the next request. A relay may have advised in which order to ask the nodes. */
  public void ask(@Nullable List<Integer> advice, long nowNs) {
    boolean goesBack =
        isConnected && emptyAnswers > 0 && caution.lagMs() == 0 && isTimeToReturn(nowNs);
    List<Integer> order = advice != null ? advice : Race.inTurn(goesBack ? 0 : node, nodes.size());
    if (goesBack) {
      order.add(1, order.remove(node)); // If the first is still away, it stays where it is.
    }
    toldState = shared.warmth.state();
    askedNs = nowNs;
    long deadlineNs = nowNs + patience.ms() * MS;
    order = budget.restingLast(order, nowNs);
    Race race =
        new Race(nodes, order, budget, request(0), Answer.Segments.class, deadlineNs, random);
    race.allowForLag(caution.lagMs());
    download = new Download(race, pace);
    hasMadeHeadway = false;
    boolean wasOutOfStep = isOutOfStep;
    isOutOfStep = false;
    if (goesBack || resumes || advice != null) {
      race.favourTheFirst();
    } else if (isConnected) {
      // A pack may be partial, or have taken long, so the poll after one is not a long poll.
      int waitMs = justBooted || caution.isNew() ? 0 : nextWaitMs(wasOutOfStep);
      int slackMs = budget.isInDebt(nowNs) ? POLL_SLACK_IN_DEBT_MS : POLL_SLACK_MS;
      int silenceMs =
          Math.min(waitMs, Heartbeat.INTERVAL_MS) + Math.max(slackMs, caution.slackMs());
      race.beginWithPoll(request(waitMs), silenceMs, nowNs);
    }
  }

  /**
   * A crowd that has started or moved together would otherwise renew its polls together for good.
   */
  private int nextWaitMs(boolean wasOutOfStep) {
    int waitMs = Heartbeat.waitMsAfter(caution.lagMs() > 0 ? 0 : emptyAnswers);
    isOutOfStep = waitMs == Heartbeat.LONGEST_WAIT_MS;
    return isOutOfStep && !wasOutOfStep
        ? waitMs - random.nextInt(waitMs - SHORTEST_LONG_POLL_MS)
        : waitMs;
  }

  /** Takes what has come, and returns when it needs its next step at the latest. */
  public long step(long nowNs) {
    long wakeNs = download != null ? advance(download, nowNs) : resumeNs;
    if (download == null && inbox.isRevoked() && !shared.warmth.isRevoked()) {
      wakeNs = Clock.earlier(wakeNs, nowNs + EMPTY_POLL_MS * MS);
    }
    return side.step(nodes, download, hasCaughtUp, wakeNs, nowNs);
  }

  /** Steps only the side polls, while the driver is in the middle of a segment. */
  void stepAside(long nowNs) {
    var unused = side.step(nodes, download, hasCaughtUp, nowNs, nowNs);
  }

  /** Turns to the next node, after a step has thrown. */
  void recover(long nowNs) {
    nodes.keepOnly(null);
    failOver(nowNs);
  }

  /** Goes on with other nodes, in a pause. The one that served it is their first, if it is one. */
  void turnTo(Nodes others, boolean staysConnected, long nowNs) {
    side.close();
    pace = new Pace(others.size(), nowNs);
    nodes = others;
    budget.endRests();
    node = 0;
    failures = 0;
    isConnected = staysConnected;
  }

  void close() {
    side.close();
  }

  /** The node that serves it, or -1. */
  int server() {
    return isConnected ? node : -1;
  }

  /** Whether it has yet to finish its pack. */
  boolean isBooting() {
    return position.length == 0;
  }

  /** Whether no node answered its last request. */
  boolean isUnanswered() {
    return isUnanswered;
  }

  /** A start that goes well asks for the members only once it has its pack. */
  boolean wantsTheMembers() {
    return hasCaughtUp || failures > 0 || shared.warmth.isRevoked();
  }

  private boolean isTimeToReturn(long nowNs) {
    boolean isDue = node != 0 && isAway && nowNs - returnNs >= 0;
    if (isDue || !isAway) {
      returnNs = nowNs + (SOONEST_RETURN_MS + random.nextInt(RETURN_SPREAD_MS)) * MS;
    }
    isAway = node != 0;
    return isDue;
  }

  private Request.Follow request(int waitMs) {
    Cursor cursor = new Cursor(reader.chain(), position, had);
    return new Request.Follow(config.fingerprint(), config.cohort(), cursor, waitMs, toldState);
  }

  private long advance(Download present, long nowNs) {
    boolean wasRacing = !present.hasBegun();
    Event event = present.step(nowNs);
    if (wasRacing && (present.hasBegun() || event == Event.UNANSWERED)) {
      patience.took((nowNs - askedNs - present.race.heldNs()) / MS);
      if (!isBooting()) {
        caution.note(present.race, nowNs);
      }
      meters.requests.addAndGet(present.race.asked);
      isUnanswered = !present.hasBegun();
      isOutOfStep &= present.race.asked == 1;
      budget.spend(isUnanswered ? 0 : present.race.hedgesOfAPoll(), nowNs);
      // A long poll's wait says nothing of the nodes' load.
      present.answerNs = isConnected ? 0 : present.answerNs;
    }
    node = present.hasBegun() ? present.node : node;
    try {
      take(event, present, nowNs);
    } catch (MalformedException e) {
      present.exchange().fail(e);
      failOver(nowNs);
    }
    return event == Event.NOTHING && download != null ? present.wakeNs(nowNs) : nowNs;
  }

  private void take(Event event, Download from, long nowNs) {
    if (event == Event.HEAD) {
      hear(from, from.head(Answer.Segments.class));
    } else if (event == Event.UNANSWERED) {
      giveUp(from.race, nowNs);
    } else if (event == Event.BROKEN && hasMadeHeadway && !from.hasStalled) {
      // Only this node is sure to know the chain. If it has died, the next is asked at once.
      disconnect(0, 0, nowNs);
      resumes = true;
    } else if (event == Event.BROKEN) {
      failOver(nowNs);
    } else if (inbox.isRevoked() && from.hasBegun()) {
      heedRevocation(event, nowNs);
    } else if (event == Event.SEGMENT) {
      deliver(from, from.segment(), nowNs);
    } else if (event == Event.MOVED) {
      nodes.keepOnly(null);
      movedForSpeed = true;
      disconnect(0, 0, nowNs);
    } else if (event == Event.DONE) {
      finish(from.head(Answer.Segments.class), from.exchange().isNodeFull, nowNs);
    }
  }

  private void hear(Download from, Answer.Segments head) {
    shared.hear(head);
    if (isBooting() && head.crowd() >= HERD) {
      from.expectAHerd();
    }
  }

  private void deliver(Download from, Segment segment, long nowNs) {
    if (movedForSpeed && segment.previous() == 0 && reader.chain() != 0) {
      from.startedOver();
    }
    if (from.segments() == 1) {
      hasMadeHeadway = !resumes || segment.previous() != 0 || !had.isEmpty();
      if (segment.previous() == 0) {
        arrivals.beginChain(node, !had.isEmpty());
      }
    }
    List<Received> entries = reader.read(segment, shared.lends);
    inbox.leave(reader.takeLeft());
    (meters.bootNs == 0 ? meters.packBytes : meters.feedBytes).addAndGet(segment.bytes());
    inbox.deliver(entries);
    if (arrivals.add(entries) && from.canBeShortened()) {
      nodes.keepOnly(null);
      disconnect(0, 0, nowNs);
      resumes = true;
      had = arrivals.distinct();
      reader.leaveChain(had);
    }
  }

  private void finish(Answer.Segments head, boolean isNodeFull, long nowNs) {
    justBooted = isBooting();
    hasCaughtUp |= !justBooted; // The first poll brings all that a stale pack lacked.
    position = head.position();
    meters.partial = head.isPartial();
    emptyAnswers = head.nonces().isEmpty() ? emptyAnswers + 1 : 0;
    // Publishers divide their work by the feed, so theirs stays prompt.
    newsInARow = emptyAnswers > 0 || shared.outbox.wasUsed() ? 0 : newsInARow + 1;
    shared.reports.oneIn = Math.max(1, head.reportOneIn());
    movedForSpeed = false;
    int gapMs = Math.max(head.pollGapMs(newsInARow), emptyAnswers > 0 ? EMPTY_POLL_MS : 0);
    stay(justBooted ? nowNs : askedNs + gapMs * MS);
    if (isBooting()) {
      return; // A large pack comes in several answers.
    }
    arrivals = new Arrivals();
    inbox.booted();
    // The others are spread over all nodes.
    int crowd = (int) Math.min(1 + (head.crowd() - 1L) * nodes.size(), Integer.MAX_VALUE);
    shared.borrowed.crowd(crowd);
    inbox.crowd(crowd);
    if (isNodeFull && !justBooted) {
      // It stays while news is coming, as a move costs claims that it has had already.
      disconnect(Math.min(emptyAnswers, 1), FULL_NODE_MS + random.nextInt(FULL_NODE_MS), nowNs);
    }
  }

  private void heedRevocation(Event event, long nowNs) {
    if (event != Event.DONE) {
      nodes.keepOnly(null);
    }
    // The first confirmation is answered at once. A node holds the others until a tool counts.
    emptyAnswers = toldState.equals(Census.REVOKED) ? Heartbeat.QUIET_POLLS : 0;
    justBooted = false;
    stay(askedNs + (REVOKED_POLL_MS - random.nextInt(REVOKED_POLL_MS / 5)) * MS);
    inbox.crowd(1);
  }

  private void giveUp(Race lost, long nowNs) {
    nodes.keepOnly(null);
    if (nodes.areOutdated()) {
      isUnanswered = false;
      pauseUntil(nowNs);
      return;
    }
    meters.problem = lost.problems();
    failures++;
    int restMs = (int) ((budget.leastRestNs(nodes.size(), nowNs) + MS - 1) / MS);
    disconnect(
        lost.width() < nodes.size() ? lost.width() : 1, Math.max(backoff.nextMs(), restMs), nowNs);
    inbox.reachable(false);
  }

  private void failOver(long nowNs) {
    failures++;
    disconnect(1, backoff.nextMs(), nowNs);
    if (failures > nodes.size()) {
      inbox.reachable(false);
    }
  }

  private void stay(long untilNs) {
    isConnected = true;
    failures = 0;
    backoff.reset();
    pauseUntil(untilNs);
    inbox.reachable(true);
  }

  private void disconnect(int nodesOn, int pauseMs, long nowNs) {
    isConnected = false;
    node = (node + nodesOn) % nodes.size();
    pauseUntil(nowNs + pauseMs * MS);
  }

  private void pauseUntil(long untilNs) {
    resumes = false;
    had = Variants.NONE;
    download = null;
    resumeNs = untilNs;
  }
}
