package fleetwarm.client;

import fleetwarm.client.Download.Event;
import fleetwarm.codec.MalformedException;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Cursor;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.SegmentReader;
import java.util.Objects;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * The polls of a {@link Following} beside a long download, whose head can no longer tell any news.
 * Each tells whether the build has been revoked, and how soon another node answers. Beside a large
 * pack they also bring what is saved meanwhile. That only makes entries come sooner: the feed goes
 * on from the pack, and leaves out none. Such a poll can be a long download itself, and then has
 * side polls of its own.
 */
final class SidePolls {
  private static final long MS = 1_000_000;
  private static final long INTERVAL_NS = 1_000 * MS;
  private static final long FEED_INTERVAL_NS = 250 * MS;

  /** An answer that took so long may have waited for an outage, which an early poll shows. */
  private static final long LATE_NS = 250 * MS;

  private static final long EARLY_NS = 200 * MS;

  /** A pack is large if it has more bytes, and takes longer. */
  private static final long LARGE_PACK_BYTES = 4 << 20;

  private static final long LARGE_PACK_NS = 500 * MS;

  /** Another node may have had an entry for so long before it was saved. */
  private static final long OVERLAP_NS = 2_000 * MS;

  private static final int SLACK_GROWTH = 4;

  private final CacheClient.Config config;
  private final SharedState shared;
  private final Meters meters;
  private final Random random;
  private final long startNs;
  private final Backoff backoff;
  private final Budget budget;

  /** They ask for what the nodes have got since then. */
  private long sinceNs;

  /**
   * A node looks back from when a poll reaches it, so a poll that is held up misses the earliest
   * entries. Polls look back further by this, until one is answered within it. It starts small and
   * grows in steps, since what lies before the start is in the pack too, and delays what is new.
   */
  private long slackNs = 50 * MS;

  private @Nullable Download watched;
  private @Nullable Nodes nodes;
  private @Nullable Pace pace;
  private @Nullable Download poll;
  private @Nullable SidePolls inner;

  /** Null unless the polls bring entries. */
  private @Nullable SegmentReader reader;

  private long askedNs;
  private long answerNs;
  private long dueNs;
  private int node;

  SidePolls(
      CacheClient.Config config, SharedState shared, Budget budget, Random random, long nowNs) {
    this.budget = budget;
    this.config = config;
    this.shared = shared;
    this.random = random;
    meters = shared.meters;
    backoff = new Backoff(random);
    startNs = nowNs;
    sinceNs = nowNs;
  }

  /** Returns when it needs its next step, and at the latest {@code wakeNs}. */
  long step(Nodes all, @Nullable Download main, boolean hasCaughtUp, long wakeNs, long nowNs) {
    long ownNs = stepOwn(all, main, hasCaughtUp, wakeNs, nowNs);
    if (reader == null || nodes == null) {
      return ownNs;
    }
    inner = inner != null ? inner : new SidePolls(config, shared, budget, random, nowNs);
    return inner.stepOwn(nodes, poll, /* hasCaughtUp= */ true, ownNs, nowNs);
  }

  private long stepOwn(
      Nodes all, @Nullable Download main, boolean hasCaughtUp, long wakeNs, long nowNs) {
    Download reading = main != null && main.hasBegun() ? main : null;
    boolean feeds =
        !hasCaughtUp
            && !shared.inbox.isRevoked()
            && meters.packBytes.get() + meters.feedBytes.get() > LARGE_PACK_BYTES
            && nowNs - startNs > LARGE_PACK_NS;
    if (feeds && reader == null) {
      close();
      reader = new SegmentReader(config.fingerprint(), shared.catalog, shared.feedBudgetBytes());
      dueNs = nowNs;
    } else if (!feeds && (reader != null || !Objects.equals(reading, watched))) {
      close();
      reader = null;
      dueNs = nowNs + (reading != null && reading.answerNs >= LATE_NS ? EARLY_NS : INTERVAL_NS);
    }
    watched = reading;
    // It is for the main request alone to find out when the cache is back.
    if (poll == null && reading == null && (!feeds || meters.away)) {
      return wakeNs;
    }
    try {
      if (poll == null && nowNs - dueNs >= 0) {
        ask(all, nowNs);
      }
      return Clock.earlier(wakeNs, poll != null ? advance(poll, nowNs) : dueNs);
    } catch (RuntimeException | Error e) {
      // The feed brings the entries later, and tells of a heap that is in trouble.
      (e instanceof MalformedException ? meters.malformed : meters.failures).incrementAndGet();
      end(Event.BROKEN, nowNs);
      return nowNs;
    }
  }

  void close() {
    if (inner != null) {
      inner.close();
    }
    if (nodes != null) {
      nodes.close();
    }
    nodes = null;
    poll = null;
  }

  private void ask(Nodes all, long nowNs) {
    if (nodes == null || pace == null) {
      nodes = all.beside();
      pace = new Pace(all.size(), nowNs);
      node = watched != null ? watched.node + 1 : 0;
    }
    Cursor cursor =
        reader == null
            ? Cursor.lookingBack(0, 0)
            : Cursor.lookingBack(reader.chain(), (nowNs - sinceNs + slackNs) / MS);
    Request request =
        new Request.Follow(config.fingerprint(), config.cohort(), cursor, 0, shared.warmth.state());
    Race race =
        new Race(
            nodes,
            budget.restingLast(Race.inTurn(node, nodes.size()), nowNs),
            budget,
            request,
            Answer.Segments.class,
            nowNs + Following.ANSWER_MS * MS,
            random);
    askedNs = nowNs;
    poll = new Download(race, pace);
  }

  private long advance(Download present, long nowNs) {
    Event event = present.step(nowNs);
    node = present.hasBegun() ? present.node : node;
    if (event == Event.NOTHING) {
      return present.wakeNs(nowNs);
    } else if (event == Event.HEAD) {
      hear(present, present.head(Answer.Segments.class), nowNs);
    } else if (event == Event.SEGMENT) {
      SegmentReader own = Objects.requireNonNull(reader);
      meters.feedBytes.addAndGet(present.segment().bytes());
      shared.inbox.deliver(own.read(present.segment()));
      shared.inbox.leave(own.takeLeft());
    } else {
      end(event, nowNs);
    }
    return nowNs;
  }

  private void hear(Download from, Answer.Segments head, long nowNs) {
    answerNs = nowNs - askedNs;
    if (watched != null && watched.answerNs >= LATE_NS) {
      watched.answerNs = from.answerNs;
    }
    shared.hear(head);
    if (reader == null && !head.nonces().isEmpty()) {
      end(Event.MOVED, nowNs);
    }
  }

  private void end(Event event, long nowNs) {
    if (poll != null && reader != null) {
      meters.requests.addAndGet(poll.race.asked);
    }
    poll = null;
    dueNs = nowNs + (reader != null ? FEED_INTERVAL_NS : INTERVAL_NS);
    if (event != Event.DONE && nodes != null) {
      nodes.keepOnly(null);
    }
    if (event == Event.BROKEN || event == Event.UNANSWERED) {
      node++;
      dueNs = nowNs + Math.max(dueNs - nowNs, backoff.nextMs() * MS);
    } else if (event == Event.DONE) {
      backoff.reset();
      if (reader != null) {
        lookBackLess();
      }
    }
  }

  private void lookBackLess() {
    if (slackNs > 0 && slackNs < Math.min(answerNs, OVERLAP_NS)) {
      slackNs = Math.min(SLACK_GROWTH * slackNs, OVERLAP_NS);
    } else {
      slackNs = 0;
      // Or a node that does not know its chain would send it all again.
      sinceNs += Math.max(0, askedNs - OVERLAP_NS - sinceNs);
    }
  }
}
