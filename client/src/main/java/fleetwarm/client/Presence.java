package fleetwarm.client;

import fleetwarm.protocol.Census;
import fleetwarm.protocol.Cursor;
import fleetwarm.protocol.Onlooker;
import fleetwarm.protocol.Request;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Lets the nodes tell a client that has ended from one that runs on out of touch, as {@code revoke}
 * must. A client that runs on ends its last connection in order, while its end resets that. A proxy
 * hides that difference, so behind one the client says that it ends. Any thread may call it.
 */
final class Presence implements Runnable {
  private static final int GOODBYE_MS = 120;

  private final Network network;
  private volatile boolean isEnding;
  private volatile boolean runsOn;

  /** On which the last poll was won, while that is open. */
  private @Nullable Socket anchor;

  private boolean isAnchorDirect;

  /**
   * A former anchor that is only half closed. In a cut its orderly end is lost, and the system
   * would answer the node's next packet with a reset if the socket were gone.
   */
  private @Nullable Socket parked;

  private boolean parksNoMore;

  /** Guards those four. No other lock of the client's is taken under it. */
  private final Object parking = new Object();

  private boolean followsTheFeed;
  private @Nullable Call lastProxied;
  private @Nullable Thread exitHook;
  private final List<Call> goodbyes = new CopyOnWriteArrayList<>();

  Presence(Network network) {
    this.network = network;
  }

  /** While another node has this client on its roll, the one that it leaves may forget it. */
  @SuppressWarnings("ReferenceEquality")
  void hangUp(Socket socket) {
    synchronized (parking) {
      try {
        Socket kept = anchor;
        if (!isEnding && (kept == null || kept == socket)) {
          parked = kept != null && isAnchorDirect && !parksNoMore ? kept : parked;
          anchor = null;
          socket.endOutput();
        }
      } finally {
        if (socket != parked) {
          socket.close();
        }
      }
    }
  }

  private void closeParked() {
    if (parked != null) {
      parked.close();
      parked = null;
    }
  }

  /** Takes a call whose answer has begun. */
  synchronized void note(Call call, Connection connection) {
    if (pollOf(call) != null && connection.isProxied() && !isEnding && !runsOn) {
      oweGoodbye(call);
    }
  }

  /** Takes the winner of a race. A loser may have answered later, and is left all the same. */
  synchronized void stayWith(Call winner) {
    Request.Follow poll = pollOf(winner);
    if (poll != null) {
      followsTheFeed |= !poll.cursor().looksBack();
      if (!followsTheFeed || !poll.cursor().looksBack()) {
        synchronized (parking) {
          closeParked();
          anchor = winner.answeredOn().socket();
          isAnchorDirect = !winner.answeredOn().isProxied();
        }
      }
    }
  }

  /** Null unless the call puts this client on a roll. */
  private static Request.@Nullable Follow pollOf(Call call) {
    return call.request instanceof Request.Follow poll && !Onlooker.isMarked(poll.cohort())
        ? poll
        : null;
  }

  boolean hasSaidGoodbye() {
    return !goodbyes.isEmpty();
  }

  private void oweGoodbye(Call call) {
    lastProxied = call;
    if (exitHook == null) {
      exitHook = new Thread(this, "fleetwarm-goodbye");
      try {
        Runtime.getRuntime().addShutdownHook(exitHook);
      } catch (IllegalStateException exiting) {
        // Then only a close says goodbye.
      }
    }
  }

  /** The process keeps its shared code, so closing the client is not its end. */
  void runOn() {
    runsOn = true;
  }

  /** Call it before the links are closed. It returns at once. */
  synchronized void end() {
    isEnding = !runsOn;
    synchronized (parking) {
      parksNoMore = true;
      closeParked();
    }
    Call last = lastProxied;
    lastProxied = null;
    if (last == null) {
      return;
    }
    try {
      if (isEnding) {
        // Any of them may have had a poll, and the last one may restart and forget.
        for (Place place : network.bearings.toCall()) {
          sayGoodbye(place, last.link.key, (Request.Follow) last.request);
        }
      }
      Runtime.getRuntime().removeShutdownHook(exitHook);
    } catch (IllegalStateException | OutOfMemoryError exitingOrFull) {
      // The hook finds nothing to do, or the nodes go on counting this instance.
    }
  }

  private void sayGoodbye(Place place, int key, Request.Follow poll) {
    Link link = new Link(network, place, 0);
    link.key = key;
    Request words =
        new Request.Follow(
            poll.fingerprint(), poll.cohort(), Cursor.lookingBack(0, 0), 0, Census.ENDING);
    Call call =
        new Call(link, words, Clock.after(GOODBYE_MS), GOODBYE_MS, new LinkedBlockingQueue<>());
    link.submit(call);
    goodbyes.add(call);
  }

  /** Waits for what is left of the goodbye's time. */
  void awaitEnd() {
    for (Call call : goodbyes) {
      while (!call.ended() && Clock.msSince(call.madeNs) < GOODBYE_MS) {
        LockSupport.parkNanos(1_000_000);
      }
      call.link.close();
    }
  }

  /** For a program that exits with its client open. */
  @Override
  public void run() {
    end();
    awaitEnd();
  }
}
