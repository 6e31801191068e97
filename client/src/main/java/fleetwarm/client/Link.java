package fleetwarm.client;

import java.io.IOException;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The way to one {@link Place}: a kept connection, and a {@link LinkThread} while it has a {@link
 * Call} to run. One more call may wait, and a newer one takes its place. So a node that hangs, or a
 * name lookup, holds one thread and two calls at most. Any thread may call it.
 */
public final class Link implements Runnable {
  private static final int LOOKUP_POLL_MS = 5;

  final Network network;
  public final Place place;
  public final Address address;
  public final int index;
  final Route route;

  /** The key to seal with. It moves on when the node doesn't know it, as during a rotation. */
  volatile int key;

  /** Where the last connection was made to, and so the kept one. */
  volatile String target = "";

  /** What its requests add to their path. */
  volatile String query = "";

  /** The newest call, which may be read on its owner's thread. */
  volatile @Nullable Call latest;

  /** Whether its name has turned out to stand for several places. */
  volatile boolean isSplit;

  /** It may try a name in vain, which is no problem to tell of. */
  volatile boolean isOfAnInquiry;

  private int promptAnswers;
  private @Nullable Connection idle;
  private @Nullable Call running;
  private @Nullable Call waiting;
  private boolean hasThread;
  private boolean closed;

  Link(Network network, Place place, int index) {
    this.network = network;
    this.place = place;
    address = place.address;
    this.index = index;
    route = new Route(network.resolver, address.host());
  }

  /** Runs the call on this link's thread. */
  synchronized void submit(Call call) {
    if (closed) {
      call.drop();
      return;
    }
    abortIfOverdue();
    if (waiting != null) {
      waiting.drop();
    }
    if (running != null && !running.finished()) {
      call.markQueued();
    }
    waiting = call;
    if (!hasThread) {
      LinkThread.serve(this);
      hasThread = true;
    }
  }

  /** Ends a call that is stuck in a write, which has no timeout of its own. */
  synchronized void abortIfOverdue() {
    if (running != null && running.overdue()) {
      running.abort();
    }
  }

  /** Whether the name has a host besides the last one that is not known to fail. */
  public boolean hasOtherHost() {
    return !isSplit && route.hasOtherThan(target);
  }

  /** Looks its name up. Returns the address to connect to, unless all were tried. */
  @Nullable String nextTarget(Call call, List<String> tried) throws IOException {
    Bearings bearings = network.bearings;
    if (place.host == null) {
      List<String> found =
          Resolver.isLiteral(address.host())
              ? network.resolver.resolve(address.host(), List.of())
              : awaitLookup(call);
      isSplit = bearings.resolved(place, found);
      return route.next(found, tried);
    } else if (!tried.isEmpty()) {
      return null;
    }
    try {
      List<String> found = lookUpAlone(bearings.failedHostsOf(address));
      if (found != null) {
        bearings.resolved(place, found);
      }
    } catch (IOException noNameService) {
      // The host is known, and its answer will say whose it is.
    }
    return place.host;
  }

  /** Links come and go, and each would leave one more thread in a lookup that hangs. */
  @SuppressWarnings("ReferenceEquality")
  private List<String> awaitLookup(Call call) throws IOException {
    List<String> before = place.found;
    while (place.found == before) {
      if (lookUpAlone(route.suspects()) == null) {
        if (call.isAborted() || call.overdue()) {
          throw new SocketTimeoutException("the name lookup hangs");
        }
        Threads.sleep(LOOKUP_POLL_MS);
      }
    }
    return place.found;
  }

  /** Returns null if another thread is at it. */
  private @Nullable List<String> lookUpAlone(List<String> failed) throws IOException {
    if (!place.lookups.compareAndSet(0, 1)) {
      return null;
    }
    try {
      place.found = new ArrayList<>(network.resolver.resolve(address.host(), failed));
      return place.found;
    } finally {
      place.lookups.set(0);
    }
  }

  /** Notes how long after its request an answer began. */
  synchronized void answered(long ns) {
    network.meters.addAnswer(ns);
    promptAnswers += ns <= Flush.ALLOWANCE_NS ? 1 : 0;
  }

  synchronized int promptAnswers() {
    return promptAnswers;
  }

  /** Whether this process has yet to do its part of a call. */
  synchronized boolean isWorking() {
    return running != null ? running.sealing() : waiting != null;
  }

  synchronized @Nullable Connection takeIdle() {
    Connection connection = idle;
    idle = null;
    return connection;
  }

  synchronized void keepIdle(Connection connection) {
    closeIdle();
    idle = connection;
    if (closed) {
      closeIdle();
    }
  }

  /** Keeps the key and the idle connection of that link among them which led to this place. */
  void takeOverFrom(List<Link> earlier) {
    for (Link link : earlier) {
      Connection kept = link.place.equals(place) ? link.takeIdle() : null;
      if (kept != null) {
        key = link.key;
        target = link.target;
        keepIdle(kept);
        return;
      }
    }
  }

  synchronized void closeIdle() {
    if (idle != null) {
      idle.socket().close();
      idle = null;
    }
  }

  synchronized void close() {
    closed = true;
    closeIdle();
    if (running != null) {
      running.abort();
    }
    if (waiting != null) {
      waiting.abort();
    }
    Call newest = latest;
    if (newest != null) {
      newest.abort();
    }
  }

  @Override
  public void run() {
    for (Call call = next(); call != null; call = next()) {
      try {
        call.run();
      } catch (Throwable fullHeap) {
        // The call could not even tell of its end, which its owner sees at the deadline.
      }
    }
  }

  private synchronized @Nullable Call next() {
    running = waiting;
    waiting = null;
    hasThread = running != null;
    return running;
  }
}
