package fleetwarm.client;

import fleetwarm.codec.MalformedException;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Cursor;
import fleetwarm.protocol.Heartbeat;
import fleetwarm.protocol.Received;
import fleetwarm.protocol.Relaying;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.SealException;
import fleetwarm.protocol.Segment;
import fleetwarm.protocol.SegmentReader;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The thread that reads the boot pack and then the feed, staying with a node while it serves well.
 */
final class Follower implements Runnable {
  /** For the start of an answer, from whichever node, where links are fast. */
  private static final int ANSWER_MS = 3_000;

  /** How late a long poll may be before another node is asked too. */
  private static final int POLL_SLACK_MS = 300;

  /** The shortest time between polls that bring nothing. */
  private static final int EMPTY_POLL_MS = 50;

  /** During an outage a round asks so few nodes, or the fleet would swamp them as they start. */
  private static final int PROBE_WIDTH = 2;

  /** So many followers at one node may be downloading the pack together. */
  private static final int HERD = 16;

  /** By then a race has asked more than a minority, so it was not only a few nodes that lagged. */
  private static final long BUSY_ANSWER_NS = 500_000_000;

  /** A pack that is larger, and takes longer, gets a {@link SideFeed}. */
  private static final long LARGE_PACK_BYTES = 4 << 20;

  private static final int LARGE_PACK_MS = 500;

  /** With as much again at random, the pause between polls while no node has room to hold one. */
  private static final int FULL_NODE_MS = 500;

  private static final int FAILURES_UNTIL_PROBING = 3;
  private static final int REVOKED_POLL_MS = 1_000;
  private static final int FULL_HEAP_MS = 100;

  private final CacheClient.Config config;
  private final Network network;
  private final Desk desk;
  private final Inbox inbox;
  private final Reports reports;
  private final Links links;
  private final SegmentReader reader;
  private final boolean lends;
  private final Backoff backoff = new Backoff();
  private final FirstChoice firstChoice = new FirstChoice();
  private final Patience patience = new Patience(ANSWER_MS);

  private final @Nullable RelayLink relay;
  private final long sinceNs = System.nanoTime();
  private @Nullable SideFeed sideFeed;
  private Pace pace;
  private byte[] position = Cursor.START.position();
  private String toldState = "";
  private @Nullable List<Link> advised;
  private @Nullable Link lastAnswered;
  private int nodesFailedAtTheRelay;
  private int node;
  private int failures;
  private int emptyAnswers;
  private int newsInARow;
  private boolean connected;
  private boolean justBooted;
  private boolean hasCaughtUp;

  private boolean movedForSpeed;
  private volatile boolean closed;

  Follower(CacheClient.Config config, Network network, Desk desk) {
    this.config = config;
    this.network = network;
    this.desk = desk;
    this.inbox = desk.inbox;
    this.reports = desk.reports;
    this.lends = desk.lends;
    this.links = Links.shuffled(network);
    this.pace = new Pace(links.size());
    Address relayAt = config.approach().relay();
    this.relay = relayAt == null ? null : new RelayLink(relayAt, network.resolver);
    this.reader = new SegmentReader(config.fingerprint(), desk.catalog, desk.feedBudgetBytes());
  }

  void close() {
    closed = true;
    links.close();
    if (relay != null) {
      relay.close();
    }
  }

  @Override
  public void run() {
    while (!closed) {
      try {
        Threads.sleep(stepSafely());
      } catch (Throwable fullHeap) {
        Threads.sleep(FULL_HEAP_MS);
      }
    }
    endSideFeed();
  }

  private int stepSafely() {
    try {
      // Slow to load, and not to be mistaken for a node's silence or a hanging lookup.
      network.sealer();
      Sockets.current();
      return step();
    } catch (InterruptedException notForUs) {
      return 0;
    } catch (RuntimeException | Error e) {
      inbox.failed("following the cache", e);
      return failOver();
    }
  }

  /** Makes one request, and returns how long to pause before the next. */
  private int step() throws InterruptedException {
    followMembers();
    chooseWay();
    long startNs = System.nanoTime();
    Call call;
    try {
      call = ask();
    } catch (IOException nobodyAnswered) {
      if (links.hasSplitName()) {
        return 0;
      }
      network.meters.problem = String.valueOf(nobodyAnswered.getMessage());
      network.bearings.noteFailure();
      inbox.reachable(false);
      return moveOn(PROBE_WIDTH);
    }
    if (connected && call.link.index != node) {
      links.all().get(node).closeIdle();
    }
    node = call.link.index;
    lastAnswered = call.link;
    boolean isNodeFull = call.isNodeFull();
    RevocationWatch watch = new RevocationWatch(config, network, desk);
    Answer.Segments answer;
    try {
      // A long poll's wait says nothing of the nodes' load.
      answer = download(call, watch, connected ? 0 : System.nanoTime() - startNs);
    } catch (Download.Outpaced slow) {
      node = slow.fasterNode;
      movedForSpeed = true;
      connected = false;
      return 0;
    } catch (IOException | MalformedException | SealException e) {
      call.fail(e);
      return failOver();
    } finally {
      watch.close();
      call.abort(); // Closes the connection, unless the whole answer was read.
    }
    if (inbox.isRevoked()) {
      return heedRevocation();
    }
    justBooted = position.length == 0;
    // Not before the first poll is over: it brings all that a stale pack lacked.
    if (!justBooted) {
      hasCaughtUp = true;
      endSideFeed();
    }
    position = answer.position();
    network.meters.partial = answer.isPartial();
    emptyAnswers = answer.nonces().isEmpty() ? emptyAnswers + 1 : 0;
    // Publishers divide their work by the feed, so theirs stays prompt.
    newsInARow = emptyAnswers > 0 || desk.outbox.wasUsed() ? 0 : newsInARow + 1;
    reports.oneIn = Math.max(1, answer.reportOneIn());
    connected = true;
    failures = 0;
    movedForSpeed = false;
    backoff.reset();
    inbox.reachable(true);
    if (position.length == 0) {
      return 0; // A large pack comes in several answers.
    }
    if (network.meters.bootNs == 0) {
      boot();
    }
    // The others are spread over all nodes.
    int crowd = (int) Math.min(1 + (answer.crowd() - 1L) * links.size(), Integer.MAX_VALUE);
    desk.borrowed.crowd(crowd);
    inbox.crowd(crowd);
    int gapMs =
        Math.max(answer.pollGapMs(newsInARow), answer.nonces().isEmpty() ? EMPTY_POLL_MS : 0);
    if (isNodeFull && !justBooted) {
      return lookForRoom();
    }
    return justBooted ? 0 : Clock.msUntil(startNs + gapMs * 1_000_000L);
  }

  /** Turns to the next node, unless news is coming: a move costs claims that it has had already. */
  private int lookForRoom() {
    connected = false;
    node = (node + Math.min(emptyAnswers, 1)) % links.size();
    return FULL_NODE_MS + Chance.RANDOM.nextInt(FULL_NODE_MS);
  }

  /**
   * Nodes may answer at once from now on, so it pauses. It hurries until it has told of its drop.
   */
  private int heedRevocation() {
    endSideFeed();
    emptyAnswers = 0; // No long poll, as a confirmation must be repeated.
    connected = true;
    failures = 0;
    backoff.reset();
    inbox.reachable(true);
    inbox.crowd(1);
    for (int waitedMs = 0; !desk.warmth.isRevoked() && waitedMs < REVOKED_POLL_MS; ) {
      Threads.sleep(EMPTY_POLL_MS);
      waitedMs += EMPTY_POLL_MS;
    }
    return toldState.equals(desk.warmth.state()) && desk.warmth.isRevoked() ? REVOKED_POLL_MS : 0;
  }

  /** A start that goes well asks for the members only once it has its pack. */
  private void followMembers() {
    if (hasCaughtUp || failures > 0 || desk.warmth.isRevoked()) {
      network.directory.learnSoonIfDue();
    }
    Place used = connected ? links.all().get(node).place : null;
    if (links.renew(used != null ? used.exactly() : network.approach.nearest())) {
      pace = new Pace(links.size());
      node = 0;
      failures = 0;
      connected = links.all().get(0).place.equals(used);
    }
  }

  private void chooseWay() {
    advised = null;
    if (relay != null && position.length == 0 && !connected && relay.isUsable()) {
      takeAdvice(relay);
    }
    String query = relay != null && relay.isUsable() ? Relaying.QUERY : "";
    for (Link link : links.all()) {
      link.query = query;
    }
    String problem = relay == null ? "" : relay.takeLookupProblem();
    if (!problem.isEmpty() && !closed) {
      inbox.warn(problem);
    }
  }

  private void takeAdvice(RelayLink from) {
    try {
      List<Link> order = from.order(links.all());
      // The relay may not know yet that a node has failed this instance.
      if (order != null && lastAnswered != null && order.remove(lastAnswered)) {
        order.add(lastAnswered);
      }
      advised = order;
    } catch (IOException | MalformedException e) {
      leave(from, e);
    } finally {
      from.end();
    }
  }

  private void leave(RelayLink failed, Exception cause) {
    String words = failed.shun(cause);
    nodesFailedAtTheRelay = 0;
    if (!closed) {
      inbox.warn(words);
    }
  }

  private void boot() {
    inbox.booted();
    if (desk.warmth.isUnseeded() && config.traits().hasParts()) {
      Threads.start("comparison", new Comparison(config, network, desk));
    }
  }

  /** How many nodes a round asks. */
  static int widthAfter(int failures, Links links) {
    return failures < FAILURES_UNTIL_PROBING ? links.size() : PROBE_WIDTH;
  }

  private Call ask() throws IOException, InterruptedException {
    boolean goesBack = connected && emptyAnswers > 0 && firstChoice.isDue(node, System.nanoTime());
    if (goesBack) {
      advised = FirstChoice.before(node, links.all());
    }
    List<Link> order = advised != null ? advised : links.all();
    Race race =
        new Race(order, advised != null ? 0 : node, widthAfter(failures, links), patience.begin());
    if (advised != null) {
      race.favourTheFirst();
    }
    try {
      if (connected && !goesBack) {
        // A pack may be partial, or have taken long, so the poll after one is not a long poll.
        int waitMs = justBooted ? 0 : Heartbeat.waitMsAfter(emptyAnswers);
        int silenceMs = Math.min(waitMs, Heartbeat.INTERVAL_MS) + POLL_SLACK_MS;
        patience.excuse(race.startOnKeptConnection(request(waitMs), silenceMs));
      }
      return race.run(request(0), Answer.Segments.class);
    } finally {
      patience.end();
      network.meters.requests.addAndGet(race.asked());
    }
  }

  private Request request(int waitMs) {
    Cursor cursor = new Cursor(reader.chain(), position);
    toldState = desk.warmth.state();
    return new Request.Follow(config.fingerprint(), config.cohort(), cursor, waitMs, toldState);
  }

  private Answer.Segments download(Call call, RevocationWatch watch, long answerNs)
      throws IOException {
    Download download = Download.ofAnyLength(call, pace);
    Answer.Segments answer = download.answer(Answer.Segments.class);
    desk.hear(answer);
    download.watchWith(watch);
    if (answerNs >= BUSY_ANSWER_NS || (position.length == 0 && answer.crowd() >= HERD)) {
      // Without a herd, a long wait was more likely an outage.
      pace.expectBusyNodes(answer.crowd() >= HERD ? answerNs : BUSY_ANSWER_NS / 2);
    }
    if (answerNs >= BUSY_ANSWER_NS / 2 && answer.crowd() >= HERD) {
      watch.startEarly();
    }
    if (relay != null
        && call.link.query.equals(Relaying.QUERY)
        && call.frames().bodyLeft() == 0
        && !answer.nonces().isEmpty()) {
      call.release();
      relay.begin(answer.crowd() >= HERD, network.meters.roundTripNs());
      takeFrom(relay, call, answer.nonces(), watch);
      nodesFailedAtTheRelay = 0;
      return answer;
    }
    if (relay != null
        && position.length == 0
        && answer.crowd() >= HERD
        && relay.returnsForAHerd()) {
      inbox.warn("trying the relay again, as many instances are starting");
      throw new Download.Outpaced(call.link, call.link.index);
    }
    for (byte[] nonce : answer.nonces()) {
      if (closed) {
        throw new IOException("the client is closed");
      }
      if (inbox.isRevoked()) {
        return answer;
      }
      watch.startIfDue();
      Segment segment = download.segment(nonce);
      if (movedForSpeed && segment.previous() == 0 && reader.chain() != 0) {
        pace.startedOver();
      }
      take(segment);
    }
    call.release();
    pace.end();
    return answer;
  }

  /** If the relay fails, the same node is asked for the rest, and if the node does, another. */
  private void takeFrom(RelayLink from, Call call, List<byte[]> nonces, RevocationWatch watch)
      throws IOException {
    try {
      for (int i = 0; i < nonces.size() && !closed && !inbox.isRevoked(); i++) {
        watch.startIfDue();
        Segment segment;
        try {
          segment = openFrom(from, call, nonces, i);
        } catch (IOException | MalformedException | SealException e) {
          if (e instanceof RelayLink.NodeFailed && ++nodesFailedAtTheRelay < links.size()) {
            throw new Download.Outpaced(call.link, (call.link.index + 1) % links.size());
          }
          leave(from, e);
          throw new Download.Outpaced(call.link, call.link.index);
        }
        take(segment);
      }
      if (from.isPaused()) {
        leave(from, Frames.timeout());
      }
    } finally {
      from.end();
    }
    if (closed) {
      throw new IOException("the client is closed");
    }
  }

  private static Segment openFrom(RelayLink from, Call call, List<byte[]> nonces, int index)
      throws IOException {
    Frames frames = from.fetch(call.link, nonces, index);
    try {
      return call.openSegment(nonces.get(index), frames);
    } catch (MalformedException | SealException e) {
      from.reportDamaged(nonces.get(index));
      throw e;
    }
  }

  private void take(Segment segment) {
    Meters meters = network.meters;
    List<Received> entries = reader.read(segment, lends);
    inbox.leave(reader.takeLeft());
    (meters.bootNs == 0 ? meters.packBytes : meters.feedBytes).addAndGet(segment.bytes());
    if (sideFeed != null) {
      sideFeed.deliverInTurn(entries);
      return;
    }
    inbox.deliver(entries);
    if (!hasCaughtUp
        && meters.packBytes.get() + meters.feedBytes.get() > LARGE_PACK_BYTES
        && Clock.msSince(sinceNs) > LARGE_PACK_MS) {
      startSideFeed();
    }
  }

  private void startSideFeed() {
    sideFeed = new SideFeed(config, network, desk, sinceNs);
    try {
      Threads.start("side-feed", sideFeed);
    } catch (OutOfMemoryError noThread) {
      network.meters.failures.incrementAndGet(); // New entries come after the pack.
    }
  }

  private void endSideFeed() {
    if (sideFeed != null) {
      sideFeed.close();
      sideFeed = null;
    }
  }

  private int failOver() {
    int pauseMs = moveOn(1);
    if (failures > links.size()) {
      inbox.reachable(false);
    }
    return pauseMs;
  }

  private int moveOn(int nodes) {
    connected = false;
    failures++;
    node = (node + nodes) % links.size();
    return backoff.nextMs();
  }
}
