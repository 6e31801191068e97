package fleetwarm.node.http;

import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Bounds the bytes of all requests that are arriving or unanswered, and of all answers on their way
 * out. A body is charged as it arrives, not as it is announced, and large ones leave room for polls
 * and for peers. A slow caller keeps its room only while nobody else needs it. Any thread may call
 * it.
 */
final class BodyBudget {
  private static final long ALL_BYTES = 64 << 20;
  private static final long LARGE_BODIES_BYTES = 48 << 20;
  private static final int SMALL_BODY_BYTES = 256 << 10;

  /** A small body displaces any that has been on the wire for so long. */
  private static final long PROMPT_MS = 1_000;

  /** A late body gives way to a large one if it took that long for one of so many parts. */
  private static final int PARTS = 64;

  private final LongSupplier clockMs;

  /** The oldest first. */
  private final Set<Share> onTheWire = new LinkedHashSet<>();

  private long taken;

  BodyBudget(LongSupplier clockMs) {
    this.clockMs = clockMs;
  }

  /** What one connection holds: its request, and then its answer. */
  final class Share {
    private final Runnable hangUp;
    private int bytes;
    private int wholeBytes;
    private long sinceMs;
    private long parts;
    private long lastPartMs;

    /** {@code hangUp} must only ask for the connection to be closed. */
    Share(Runnable hangUp) {
      this.hangUp = hangUp;
    }

    /** Holds so much of a body that is being sent or received, or returns false. */
    boolean tryHold(int wanted, int ofBodyBytes) {
      synchronized (BodyBudget.this) {
        boolean isSmall = ofBodyBytes <= SMALL_BODY_BYTES;
        long most = (isSmall ? ALL_BYTES : LARGE_BODIES_BYTES) - (wanted - bytes);
        if (wanted > bytes && !displaceDownTo(most, isSmall)) {
          return false;
        }
        taken += wanted - bytes;
        bytes = wanted;
        wholeBytes = ofBodyBytes;
        if (onTheWire.add(this)) {
          sinceMs = clockMs.getAsLong();
          parts = 0;
        }
        return true;
      }
    }

    /** So much of the body has arrived. What it holds grows only in leaps. */
    void moved(long soFar) {
      synchronized (BodyBudget.this) {
        long now = soFar / Math.max(1, wholeBytes / PARTS);
        if (now != parts) {
          parts = now;
          lastPartMs = clockMs.getAsLong();
        }
      }
    }

    private boolean displaceDownTo(long most, boolean isSmall) {
      for (Iterator<Share> all = onTheWire.iterator(); taken > most && all.hasNext(); ) {
        Share other = all.next();
        long ageMs = clockMs.getAsLong() - other.sinceMs;
        if (ageMs < PROMPT_MS) {
          break;
        }
        boolean crawls =
            ageMs > Deadline.usualMs(other.wholeBytes)
                && clockMs.getAsLong() - other.lastPartMs > PROMPT_MS;
        if (!other.equals(this) && (isSmall || crawls)) {
          all.remove();
          taken -= other.bytes;
          other.bytes = 0;
          other.hangUp.run();
        }
      }
      return taken <= most;
    }

    /** The request has arrived, and now waits for the node. Nothing displaces it. */
    void arrived() {
      synchronized (BodyBudget.this) {
        onTheWire.remove(this);
      }
    }

    void release() {
      synchronized (BodyBudget.this) {
        onTheWire.remove(this);
        taken -= bytes;
        bytes = 0;
      }
    }
  }
}
