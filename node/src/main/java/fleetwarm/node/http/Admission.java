package fleetwarm.node.http;

import fleetwarm.protocol.Sealer;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Bounds the connections as they are accepted. In the last few places each new one displaces the
 * oldest that has shown no key, so idle callers without one keep out neither instances nor peers.
 *
 * <p>Clients may stay in all places but a <em>reserve</em>. There they get one answer and are
 * closed, so no number of followers keeps out peers, commands, publishes or starts.
 *
 * <p>It also bounds the clients' requests that have no answer yet. One counts until it is answered,
 * even if its caller has gone, so this bounds every queue that a request may stand in.
 */
final class Admission {
  private static final long LOG_INTERVAL_NS = 60_000_000_000L;
  private static final int SPARE_PLACES = 16;

  /** An eighth of a small limit would hardly be more than the spare places. */
  private static final int LEAST_RESERVE = 3 * SPARE_PLACES;

  /** Followers that have gone are noticed within a second, and take no room from the others. */
  static final int ABANDONED_POLLS = 4_096;

  private static final int OTHER_REQUESTS = 16_384;

  private final int limit;
  private final int reserve;
  private final AtomicInteger open;
  private final Logger log;
  private final Semaphore unansweredPolls;
  private final Semaphore unansweredOthers = new Semaphore(OTHER_REQUESTS);
  private final Set<Place> strangers = new LinkedHashSet<>();

  /** The connections of clients that stay open between requests. */
  private final Set<Place> kept = new HashSet<>();

  /** Those in the reserve that have brought a poll, which may fill a third of it. */
  private final Set<Place> polling = new HashSet<>();

  /** Those that were displaced, and are still open. */
  private final Set<Place> closing = new HashSet<>();

  private final Set<ByteBuffer> usedProofs = new HashSet<>();
  private long loggedNs = System.nanoTime() - LOG_INTERVAL_NS;

  Admission(int limit, AtomicInteger open, Logger log) {
    this.limit = limit;
    reserve = Math.max(limit / 8, LEAST_RESERVE);
    unansweredPolls = new Semaphore(limit + ABANDONED_POLLS);
    this.open = open;
    this.log = log;
  }

  /** A place for a new connection, or null if there is none. Only the {@link Door} calls this. */
  @Nullable Place admit() {
    if (open.get() >= limit - reserve) {
      warn();
    }
    Place displaced = open.get() >= limit - SPARE_PLACES ? oldestStranger() : null;
    if (displaced != null) {
      displaced.hangUp.run();
    }
    return newPlace();
  }

  /** Whether the next connection must wait until a displaced one is closed. */
  synchronized boolean isMakingRoom() {
    return !closing.isEmpty();
  }

  /** Where a request takes a permit, until it is answered. */
  Semaphore unanswered(boolean isPoll) {
    return isPoll ? unansweredPolls : unansweredOthers;
  }

  private synchronized @Nullable Place oldestStranger() {
    if (strangers.isEmpty()) {
      return null;
    }
    Place oldest = strangers.iterator().next();
    strangers.remove(oldest);
    closing.add(oldest);
    return oldest;
  }

  private synchronized @Nullable Place newPlace() {
    if (open.get() - closing.size() >= limit) {
      return null;
    }
    Place place = new Place();
    open.incrementAndGet();
    strangers.add(place);
    return place;
  }

  private void warn() {
    if (System.nanoTime() - loggedNs >= LOG_INTERVAL_NS) {
      loggedNs = System.nanoTime();
      log.warn("near its limit of {} connections, which depends on ulimit -n", limit);
    }
  }

  /** What one connection holds. Any thread may call it. */
  final class Place {
    /** Has the connection closed. It belongs to the door's thread. */
    Runnable hangUp = () -> {};

    /** The nonce of the frame by which it has shown a key. */
    private @Nullable ByteBuffer proof;

    private boolean isLeft;

    /**
     * Call when the connection has brought a frame under a key. Returns whether that counts:
     * anybody can record a frame, so each speaks for one connection at a time.
     */
    boolean spare(byte[] frame) {
      ByteBuffer nonce = ByteBuffer.wrap(Sealer.nonce(frame));
      synchronized (Admission.this) {
        if (!strangers.contains(this) || !usedProofs.add(nonce)) {
          return false;
        }
        strangers.remove(this);
        proof = nonce;
        return true;
      }
    }

    /** Lets a client's connection stay, unless only the reserve is left. */
    boolean tryKeep() {
      return join(kept, limit - reserve);
    }

    /** Lets a connection that cannot stay wait for the answer to one poll, if there is room. */
    boolean tryPoll() {
      return join(polling, reserve / 3);
    }

    private boolean join(Set<Place> places, int most) {
      synchronized (Admission.this) {
        return places.size() < most && !isLeft && places.add(this);
      }
    }

    /** Call once, when the connection is closed. Returns whether it had been displaced. */
    boolean leave() {
      synchronized (Admission.this) {
        isLeft = true;
        kept.remove(this);
        polling.remove(this);
        strangers.remove(this);
        usedProofs.remove(proof);
        open.decrementAndGet();
        return closing.remove(this);
      }
    }
  }
}
