package fleetwarm.client;

import fleetwarm.protocol.Heartbeat;
import fleetwarm.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The nodes behind some {@link Link}s. Requests go out on the links' threads, and the driver's own
 * thread, to which this belongs, holds a healthy poll and reads the answer that has won.
 */
final class SocketNodes implements Nodes {
  /** While two requests are under way, the driver waits so long for each in turn. */
  private static final long TURN_NS = 10_000_000;

  /** Only a slow receiver or a relay makes one turn of the main download take so long. */
  private static final long LONG_TURN_NS = 150_000_000;

  /** After a long turn, a side poll has the driver to itself for half as long, and at most this. */
  private static final long SIDE_TURN_NS = 400_000_000;

  final List<Link> links;

  private final Network network;
  private final BlockingQueue<Call> events;
  private final @Nullable SocketExchange[] latest;
  private @Nullable SocketExchange winner;
  private @Nullable SocketExchange unsentPoll;
  private @Nullable SocketNodes side;
  private boolean isRacing;
  private boolean wasMainsTurn;
  private long mainSinceNs;
  private long sideUntilNs = System.nanoTime();

  SocketNodes(List<Link> links) {
    this(links, new LinkedBlockingQueue<>());
  }

  private SocketNodes(List<Link> links, BlockingQueue<Call> events) {
    this.links = links;
    this.events = events;
    network = links.get(0).network;
    latest = new SocketExchange[links.size()];
  }

  /** Does the I/O that was asked for, until an exchange has changed or the time has come. */
  void work(long wakeNs, @Nullable RelayReader relay) throws InterruptedException {
    SocketExchange main = reading();
    SocketExchange other = side == null ? null : side.reading();
    long nowNs = System.nanoTime();
    long waitNs = wakeNs - nowNs;
    boolean isSideBusy = other != null || (side != null && side.isRacing);
    if (waitNs > 0 && sideTurnLeftNs(nowNs) > 0 && isSideBusy) {
      main = null;
      waitNs = Math.min(waitNs, sideUntilNs - nowNs);
    }
    if (unsentPoll != null) {
      SocketExchange poll = unsentPoll;
      unsentPoll = null;
      hold(poll);
    } else if (waitNs > 0 && main == null && other == null) {
      var unused = events.poll(waitNs, TimeUnit.NANOSECONDS);
    } else if (waitNs > 0) {
      boolean isShared = isRacing || (main != null && isSideBusy);
      waitNs = isShared ? Math.min(waitNs, TURN_NS) : waitNs;
      if (other != null) {
        other.read(waitNs);
      }
      wasMainsTurn = main != null;
      mainSinceNs = nowNs;
      if (main != null && (relay == null || !relay.read(main))) {
        main.read(waitNs);
      }
    }
    while (events.poll() != null) {
      // They only wake this thread. The calls themselves say how they stand.
    }
    look();
  }

  /** Otherwise each step of a side poll would wait for one more long turn. */
  private long sideTurnLeftNs(long nowNs) {
    long tookNs = nowNs - mainSinceNs;
    if (wasMainsTurn && tookNs > LONG_TURN_NS) {
      sideUntilNs = nowNs + Math.min(tookNs / 2, SIDE_TURN_NS);
    }
    wasMainsTurn = false;
    return sideUntilNs - nowNs;
  }

  private void look() {
    for (SocketExchange exchange : latest) {
      if (exchange != null) {
        exchange.look();
      }
    }
    lookAside();
  }

  void lookAside() {
    if (side != null) {
      side.look();
    }
  }

  private @Nullable SocketExchange reading() {
    return winner != null && winner.wantsBytes() ? winner : null;
  }

  /** A healthy poll needs no other thread. */
  private static void hold(SocketExchange poll) {
    Call call = poll.call;
    if (call.startOnKeptConnection()) {
      call.run();
    } else {
      poll.isHeld = Heartbeat.mostFor(call.request) > 0 && call.isSent();
      call.tell(Exchange.Stage.SILENT);
      call.link.submit(call);
    }
  }

  @Override
  public int size() {
    return links.size();
  }

  @Override
  public long roundTripNs() {
    return network.meters.roundTripNs();
  }

  @Override
  public int silenceMs() {
    return network.firstSilenceMs;
  }

  @Override
  public boolean areOutdated() {
    for (Link link : links) {
      if (link.isSplit) {
        return true;
      }
    }
    return false;
  }

  @Override
  public Exchange ask(int node, Request request, int silenceMs, long deadlineNs) {
    SocketExchange exchange = replace(node, request, silenceMs, deadlineNs);
    exchange.call.link.submit(exchange.call);
    return exchange;
  }

  @Override
  public Exchange poll(int node, Request request, int silenceMs, long deadlineNs) {
    unsentPoll = replace(node, request, silenceMs, deadlineNs);
    return unsentPoll;
  }

  private SocketExchange replace(int node, Request request, int silenceMs, long deadlineNs) {
    SocketExchange last = latest[node];
    if (last != null) {
      last.call.abort();
    }
    SocketExchange next =
        new SocketExchange(new Call(links.get(node), request, deadlineNs, silenceMs, events));
    latest[node] = next;
    winner = null;
    isRacing = true;
    return next;
  }

  @Override
  public void keepOnly(@Nullable Exchange kept) {
    winner = (SocketExchange) kept;
    unsentPoll = null;
    isRacing = false;
    for (int node = 0; node < latest.length; node++) {
      SocketExchange exchange = latest[node];
      if (exchange != null && !exchange.equals(kept)) {
        exchange.call.abort();
        exchange.call.link.closeIdle();
        latest[node] = null;
      }
    }
  }

  @Override
  public Nodes beside() {
    List<Place> places = new ArrayList<>();
    for (Link link : links) {
      places.add(link.place);
    }
    side = new SocketNodes(network.linksTo(places), events);
    return side;
  }

  @Override
  public void close() {
    keepOnly(null);
    network.discard(links);
  }
}
