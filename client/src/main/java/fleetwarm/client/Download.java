package fleetwarm.client;

import fleetwarm.client.Exchange.Stage;
import fleetwarm.codec.MalformedException;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Segment;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One answer, from its {@link Race} to its last frame, for as long as its node keeps up the {@link
 * Pace}. It times only the waiting for bytes, so a client that is short of CPU blames no node. It
 * is handed the time, and does no I/O.
 */
final class Download {
  /** What a step has brought. The last four end the download. */
  enum Event {
    NOTHING,
    HEAD,
    SEGMENT,
    DONE,
    /** The rest is better asked of {@link #node}, and nobody has failed. */
    MOVED,
    BROKEN,
    UNANSWERED
  }

  /** A trial is two ticks of waiting. The first does not count: it has a burst, or a slow start. */
  private static final long TICK_NS = 100_000_000;

  private static final long LEAST_WAIT_NS = 1_000_000;
  private static final int TICK_ROUND_TRIPS = 4;
  private static final long STALL_NS = 3_000_000_000L;

  /** A node that sends less in so long has failed, even if no other promises more. */
  private static final int HEADWAY_BYTES = 64 << 10;

  private static final long HEADWAY_NS = 60_000_000_000L;

  /** A trial ends early if the rest would take as long as so many answers. */
  private static final int HOPELESS_ANSWERS = 3;

  private static final double UNKNOWN = -1;

  final Race race;

  /** The node that it reads from, or that it has moved to. */
  int node;

  /**
   * What a move would cost: the time that a node takes to begin an answer. A trial lasts as long,
   * since busy nodes send in fits, and every move adds to their queues. The owner may know better.
   */
  long answerNs;

  /** Whether it has broken by silence, and not by the end of its connection. */
  boolean hasStalled;

  private final Pace pace;
  private @Nullable Exchange exchange;
  private @Nullable Segment segment;
  private int segmentsLeft = -1;
  private int segments;
  private long tickNs;
  private double rate = UNKNOWN;

  // What has come so far, and how long it has been waited for.
  private long bodyLeft;
  private long bytes;
  private long waitedNs;

  // The same at the start of the trial, of the frame, of the last bytes and of the last headway.
  private long trialBytes;
  private long trialNs;
  private long frameNs;
  private long heardNs;
  private long headwayBytes;
  private long headwayNs;

  Download(Race race, Pace pace) {
    this.race = race;
    this.pace = pace;
  }

  /** Call it again at once after a head or a segment. */
  Event step(long nowNs) {
    if (exchange == null && !awaitWinner(nowNs)) {
      return race.isLost() ? Event.UNANSWERED : Event.NOTHING;
    }
    Exchange from = exchange();
    count(from);
    if (from.stage == Stage.FAILED) {
      return Event.BROKEN;
    } else if (from.stage != Stage.ANSWERED) {
      node = (node + (from.stage == Stage.ASK_NEXT ? 1 : 0)) % race.nodes.size();
      return Event.MOVED;
    } else if (segmentsLeft == 0) {
      pace.end((double) bytes / Math.max(waitedNs, TICK_NS), nowNs);
      return Event.DONE;
    } else if (segmentsLeft < 0 && from.head != null) {
      segmentsLeft = from.head instanceof Answer.Segments head ? head.nonces().size() : 0;
      frameNs = waitedNs;
      return Event.HEAD;
    }
    segment = from.segment;
    if (segment != null) {
      from.segment = null;
      segmentsLeft--;
      segments++;
      frameNs = waitedNs;
      return Event.SEGMENT;
    }
    return judge(from, nowNs);
  }

  /** When it needs its next step, unless a frame or an answer comes sooner. */
  long wakeNs(long nowNs) {
    if (exchange == null) {
      return race.wakeNs(nowNs);
    }
    return nowNs + Math.min(Math.max(LEAST_WAIT_NS, trialEndNs() - waitedNs), TICK_NS);
  }

  boolean hasBegun() {
    return exchange != null;
  }

  Exchange exchange() {
    return Objects.requireNonNull(exchange);
  }

  /** After {@link Event#HEAD}. */
  <T extends Answer> T head(Class<T> wanted) {
    Answer head = exchange().head;
    if (!wanted.isInstance(head)) {
      throw new MalformedException("the answer is of another kind than the request");
    }
    return wanted.cast(Objects.requireNonNull(head));
  }

  /** After {@link Event#SEGMENT}. */
  Segment segment() {
    return Objects.requireNonNull(segment);
  }

  /** How many segments have come. */
  int segments() {
    return segments;
  }

  /** Whether it is worth giving up for an answer that leaves out what has come before. */
  boolean canBeShortened() {
    // A relay's segments are shared, and cost the nodes nothing.
    return exchange().takesVariants && segmentsLeft >= Arrivals.WORTH_A_REQUEST && bodyLeft > 0;
  }

  /** Makes trials longer, as all nodes' links may be full. */
  void expectAHerd() {
    tickNs = Math.max(tickNs, 2 * TICK_NS);
  }

  /** Notes that this node could not go on from the last one's segments. */
  void startedOver() {
    pace.movesStartOver = true;
    pace.sinceStartOverNs = waitedNs;
  }

  private boolean awaitWinner(long nowNs) {
    Race.Runner winner = race.step(nowNs);
    if (winner != null) {
      exchange = winner.exchange;
      node = winner.node;
      answerNs = nowNs - winner.askedNs;
      bodyLeft = exchange.bodyLeft;
      tickNs = Math.max(TICK_NS << pace.doublings(), TICK_ROUND_TRIPS * race.nodes.roundTripNs());
      race.nodes.keepOnly(exchange);
    }
    return winner != null;
  }

  private void count(Exchange from) {
    pace.sinceStartOverNs += from.waitedNs - waitedNs;
    waitedNs = from.waitedNs;
    heardNs = from.bodyLeft < bodyLeft ? waitedNs : heardNs;
    bytes += bodyLeft - from.bodyLeft;
    bodyLeft = from.bodyLeft;
    if (bytes - headwayBytes >= HEADWAY_BYTES) {
      headwayBytes = bytes;
      headwayNs = waitedNs;
    }
    if (waitedNs >= trialEndNs() || trickles()) {
      rate = trialNs == 0 ? UNKNOWN : (double) (bytes - trialBytes) / (waitedNs - trialNs);
      trialBytes = bytes;
      trialNs = waitedNs;
    }
  }

  /** A busy node sends in fits, so this one's link is thin, and a longer trial would not help. */
  private boolean trickles() {
    long triedNs = waitedNs - trialNs;
    return trialNs > 0
        && triedNs >= tickNs
        && pace.doublings() == 0
        && bytes > trialBytes
        && waitedNs - heardNs < TICK_NS
        && (double) bodyLeft * triedNs
            > (double) HOPELESS_ANSWERS * answerNs * (bytes - trialBytes);
  }

  private long trialEndNs() {
    return trialNs == 0 ? tickNs : trialNs + Math.max(tickNs, answerNs);
  }

  private Event judge(Exchange from, long nowNs) {
    if (waitedNs - heardNs >= Math.max(STALL_NS, 2 * answerNs)
        || waitedNs - headwayNs >= HEADWAY_NS) {
      from.fail(Frames.timeout());
      hasStalled = true;
      return Event.BROKEN;
    } else if (rate == UNKNOWN || comesWithin(bodyLeft, Math.max(tickNs, 2 * answerNs))) {
      return Event.NOTHING;
    }
    pace.remember(node, rate, nowNs);
    if (comesWithin(from.frameLeft, waitedNs - frameNs)
        || (pace.movesStartOver && comesWithin(bodyLeft, Pace.GAIN * pace.sinceStartOverNs))) {
      return Event.NOTHING; // A move would lose too much.
    }
    int present = node;
    node = pace.choose(present, nowNs);
    return node == present ? Event.NOTHING : Event.MOVED;
  }

  private boolean comesWithin(long someBytes, long ns) {
    return someBytes <= rate * ns;
  }
}
