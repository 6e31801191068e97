package fleetwarm.client;

import fleetwarm.protocol.Chunk;
import fleetwarm.protocol.Entry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A publish on its way. Any thread may call it. */
public final class Publication {
  /** Every state but {@code QUEUED} is final. Only {@code SAVED} says whether nodes have it. */
  public enum State {
    QUEUED,
    /** A majority of the nodes has stored it. */
    SAVED,
    WITHDRAWN,
    /** It is past a size limit, the queue was full, or the cache is. */
    REFUSED,
    /** The client was closed first. */
    ABANDONED
  }

  private final Meters meters;
  private final long startNs = System.nanoTime();
  private final @Nullable Entry entry;
  private List<Chunk> chunks;
  private State state = State.QUEUED;
  private long elapsedNs;
  private long epoch;

  Publication(Meters meters, @Nullable Entry entry, List<Chunk> chunks) {
    this.meters = meters;
    this.entry = entry;
    this.chunks = chunks;
    meters.queued.incrementAndGet();
  }

  public synchronized State state() {
    return state;
  }

  /** Waits until the state is final or the time is up, and returns it. */
  public synchronized State await(long timeoutMs) throws InterruptedException {
    long deadlineNs = Clock.after(timeoutMs);
    while (state == State.QUEUED && Clock.msUntil(deadlineNs) > 0) {
      wait(Clock.msUntil(deadlineNs) + 1L);
    }
    return state;
  }

  /** Stops trying, as when the feed has supplied the routine. What was sent may still be stored. */
  public void withdraw() {
    end(State.WITHDRAWN, 0);
  }

  /**
   * The entry, whose name a tool can fetch.
   *
   * @throws IllegalStateException if it was refused for its size
   */
  public Entry entry() {
    if (entry == null) {
      throw new IllegalStateException("the publish is past a size limit, and has no entry");
    }
    return entry;
  }

  /** From the publish until the final state. */
  public synchronized long elapsedNs() {
    return elapsedNs;
  }

  /** The build's epoch in which it was saved. */
  public synchronized long epoch() {
    return epoch;
  }

  /** Every chunk that the entry names; none once the state is final. */
  synchronized List<Chunk> chunks() {
    return chunks;
  }

  synchronized void end(State outcome, long savedEpoch) {
    if (state != State.QUEUED) {
      return;
    }
    state = outcome;
    epoch = savedEpoch;
    elapsedNs = System.nanoTime() - startNs;
    chunks = List.of();
    if (outcome == State.SAVED) {
      meters.saved.incrementAndGet();
      meters.publishNs.addAndGet(elapsedNs);
    } else if (outcome == State.REFUSED) {
      meters.refused.incrementAndGet();
    } else if (outcome == State.WITHDRAWN) {
      meters.withdrawn.incrementAndGet();
    }
    meters.queued.decrementAndGet();
    notifyAll();
  }
}
