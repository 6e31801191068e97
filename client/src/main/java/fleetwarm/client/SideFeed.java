package fleetwarm.client;

import fleetwarm.codec.MalformedException;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Cursor;
import fleetwarm.protocol.Received;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.SealException;
import fleetwarm.protocol.Segment;
import fleetwarm.protocol.SegmentReader;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * The thread that brings what is saved while the {@link Follower} reads a large pack. It only makes
 * entries come sooner: the follower's own feed goes on from the pack, and leaves out none.
 */
final class SideFeed implements Runnable {
  private static final int INTERVAL_MS = 250;
  private static final int ANSWER_MS = 3_000;

  /** Another node may have had an entry for so long before it was saved. */
  private static final long OVERLAP_NS = 2_000_000_000L;

  private static final long FIRST_SLACK_NS = 50_000_000;
  private static final int SLACK_GROWTH = 4;

  private final CacheClient.Config config;
  private final Meters meters;
  private final Inbox inbox;
  private final Desk desk;
  private final Links links;
  private final SegmentReader reader;
  private final Pace pace;
  private final Lock turn = new ReentrantLock(/* fair= */ true);
  private final Backoff backoff = new Backoff();
  private long sinceNs;

  /**
   * A node looks back from when a poll reaches it, so a poll that is held up misses the earliest
   * entries. Polls look back further by this, until one is answered within it. It starts small and
   * grows in steps, since what lies before the start is in the pack too, and delays what is new.
   */
  private long slackNs = FIRST_SLACK_NS;

  private int node;
  private int failures;
  private volatile boolean closed;

  /** It asks for what the nodes have got since {@code sinceNs}. */
  SideFeed(CacheClient.Config config, Network network, Desk desk, long sinceNs) {
    this.config = config;
    this.desk = desk;
    this.meters = network.meters;
    this.inbox = desk.inbox;
    this.sinceNs = sinceNs;
    this.links = Links.shuffled(network);
    this.reader = new SegmentReader(config.fingerprint(), desk.catalog, desk.feedBudgetBytes());
    this.pace = new Pace(links.size());
  }

  void close() {
    closed = true;
    links.close();
  }

  /** For the follower too, which could else keep the receiver to itself for the whole pack. */
  void deliverInTurn(List<Received> entries) {
    turn.lock();
    try {
      inbox.deliver(entries);
    } finally {
      turn.unlock();
    }
  }

  @Override
  public void run() {
    while (!closed) {
      try {
        // It is for the follower alone to find out when the cache is back.
        if (!meters.away) {
          poll();
          failures = 0;
          backoff.reset();
        }
      } catch (Throwable anyFailure) {
        // The follower brings the entries later, and tells of a cache or a heap that is in trouble.
        node = (node + 1) % links.size();
        failures++;
      }
      Threads.sleep(Math.max(INTERVAL_MS, failures == 0 ? 0 : backoff.nextMs()));
    }
  }

  private void poll() throws IOException, InterruptedException {
    long startNs = System.nanoTime();
    long nextSinceNs = startNs - OVERLAP_NS;
    Cursor cursor = Cursor.lookingBack(reader.chain(), Clock.msSince(sinceNs - slackNs));
    Request request = new Request.Follow(config.fingerprint(), config.cohort(), cursor, 0);
    Race race =
        new Race(links.all(), node, Follower.widthAfter(failures, links), Clock.after(ANSWER_MS));
    Call call;
    try {
      call = race.run(request, Answer.Segments.class);
    } finally {
      meters.requests.addAndGet(race.asked());
    }
    long answerNs = System.nanoTime() - startNs;
    node = call.link.index;
    try {
      read(call);
      call.release();
      pace.end();
      if (slackNs > 0 && slackNs < Math.min(answerNs, OVERLAP_NS)) {
        slackNs = Math.min(SLACK_GROWTH * slackNs, OVERLAP_NS);
      } else {
        slackNs = 0;
        // Or a node that does not know its chain would send it all again.
        sinceNs = nextSinceNs - sinceNs > 0 ? nextSinceNs : sinceNs;
      }
    } catch (IOException | MalformedException | SealException e) {
      call.fail(e);
      throw e;
    } finally {
      call.abort(); // Closes the connection, unless the whole answer was read.
    }
  }

  private void read(Call call) throws IOException {
    Download download = Download.ofAnyLength(call, pace);
    Answer.Segments answer = download.answer(Answer.Segments.class);
    desk.hear(answer);
    for (byte[] nonce : answer.nonces()) {
      Segment segment = download.segment(nonce);
      meters.feedBytes.addAndGet(segment.bytes());
      deliverInTurn(reader.read(segment));
    }
    List<String> left = reader.takeLeft();
    if (!left.isEmpty()) {
      inbox.leave(left);
    }
  }
}
