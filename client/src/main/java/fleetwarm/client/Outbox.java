package fleetwarm.client;

import fleetwarm.client.Publication.State;
import fleetwarm.protocol.Chunk;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The publishes that are not saved yet, by the time when they are due, in bounded memory. Any
 * thread may call it.
 */
final class Outbox {
  private static final int MAX_PUBLISHES = 65_536;

  final long publisherId;
  final ChunkPool pool = new ChunkPool();

  private final Meters meters;
  private final long budgetBytes;

  private final Schedule queue = new Schedule();
  private IdentityHashMap<Chunk, Integer> uses = new IdentityHashMap<>();
  private long added;
  private long bytes;
  private long lastDueNs = System.nanoTime();
  private long overflowed;
  private long refused;
  private String firstRefusal = "";
  private long abandoned;
  private boolean woken;
  private @Nullable String refusesAs;
  private volatile @Nullable State shutAs;
  private volatile long shutNs;

  /** With one place for each thread that waits. */
  private final List<Publication> awaited = new ArrayList<>();

  Outbox(Meters meters, long publisherId, long budgetBytes) {
    this.publisherId = publisherId;
    this.meters = meters;
    this.budgetBytes = budgetBytes;
  }

  /**
   * Queues a publish, or refuses it if there is no room. A burst can outrun a healthy cache, so
   * what is past the budget then waits in heap that the program does not need.
   */
  synchronized void add(Publication publication) {
    State outcome = shutAs;
    if (outcome != null) {
      abandoned += outcome == State.ABANDONED ? 1 : 0;
      publication.end(outcome, 0);
      return;
    }
    if (refusesAs != null) {
      refuse(publication, refusesAs);
      return;
    }
    publication.isPastBudget = bytes > budgetBytes;
    if (queue.size() == MAX_PUBLISHES
        || (publication.isPastBudget && (meters.away || !publication.holdSoftly()))) {
      overflow(publication);
      return;
    }
    publication.number = ++added;
    publication.charged = publication.chunks();
    publication.chargedUnencoded = publication.unencodedBytes();
    enqueue(publication);
    account(publication, 1);
    meters.queued = queue.size();
  }

  private void overflow(Publication publication) {
    overflowed++;
    end(publication, State.REFUSED, 0);
  }

  synchronized void move(Publication publication, long dueNs) {
    if (shutAs == null && publication.place != Schedule.ABSENT) {
      publication.dueNs = dueNs;
      enqueue(publication);
    }
  }

  /** Lets all others that are due go first. One past the budget cannot wait, now it is encoded. */
  synchronized void putLast(Publication publication) {
    if (publication.isPastBudget && publication.state() == State.QUEUED) {
      overflow(publication);
    } else if (shutAs == null && queue.remove(publication)) {
      publication.dueNs = System.nanoTime();
      publication.number = ++added;
      enqueue(publication);
    }
  }

  /** Makes all that is held due, in the order in which it came. */
  synchronized void release() {
    long nowNs = System.nanoTime();
    if (lastDueNs - nowNs > 0) {
      queue.release(nowNs);
      lastDueNs = nowNs;
      wake();
    }
  }

  synchronized int size() {
    return queue.size();
  }

  synchronized boolean wasUsed() {
    return added > 0;
  }

  boolean isShut() {
    return shutAs != null;
  }

  /** The state of every publish that has not been ended by itself. It takes no lock. */
  State stateOfTheRest() {
    State outcome = shutAs;
    return outcome == null ? State.QUEUED : outcome;
  }

  long shutNs() {
    return shutNs;
  }

  synchronized void countWaiter(Publication publication, boolean waits) {
    var unused = waits ? awaited.add(publication) : awaited.remove(publication);
  }

  /** Says how many publishes are still queued; empty if none is. */
  synchronized String pending() {
    long all = size() + meters.saved.get();
    return size() == 0 ? "" : size() + " of " + all + " publishes are not saved";
  }

  /** Says which publishes will never be saved, though nobody withdrew them; empty if none. */
  synchronized String losses() {
    List<String> losses = new ArrayList<>();
    if (overflowed > 0) {
      losses.add(overflowed + " publishes were dropped while the outbox was full");
    }
    if (refused > 0) {
      losses.add(refused + " publishes were refused, the first because " + firstRefusal);
    }
    if (abandoned > 0) {
      losses.add(abandoned + " publishes were abandoned, as the client was closed");
    }
    return String.join("; ", losses);
  }

  /** How long until the first is due. */
  synchronized int waitMs() {
    return size() == 0 ? Integer.MAX_VALUE : Clock.msUntil(queue.first().dueNs);
  }

  /** The first that are due. They stay here until their state is final. */
  synchronized List<Publication> due(int most) {
    return queue.due(most, System.nanoTime());
  }

  /** Ends a publish that can never be saved. */
  synchronized void refuse(Publication publication, String why) {
    if (publication.state() == State.QUEUED) {
      firstRefusal = refused++ == 0 ? why : firstRefusal;
      end(publication, State.REFUSED, 0);
    }
  }

  /** Refuses all that are queued, and if {@code isForGood} those to come too. */
  synchronized void refuseAll(String why) {
    refusesAs = why;
    while (size() > 0) {
      refuse(queue.first(), why);
    }
  }

  /** The only way out. It does nothing to a publish whose state is final. */
  synchronized void end(Publication publication, State outcome, long epoch) {
    if (publication.state() != State.QUEUED) {
      return;
    }
    if (queue.remove(publication)) {
      account(publication, -1);
      publication.charged = List.of();
    }
    // Whoever waits for the state must find it counted.
    if (outcome == State.SAVED) {
      meters.saved.incrementAndGet();
      meters.publishNs.addAndGet(Math.max(0, System.nanoTime() - publication.dueNs));
    } else if (outcome == State.REFUSED) {
      meters.refused.incrementAndGet();
    } else if (outcome == State.WITHDRAWN) {
      meters.withdrawn.incrementAndGet();
    }
    meters.queued = queue.size();
    publication.end(outcome, epoch);
  }

  /** Counts publishes that a full cache has refused, once each. They stay. */
  synchronized void countRefusal(List<Publication> batch) {
    for (Publication publication : batch) {
      meters.refused.addAndGet(publication.metFullCache ? 0 : 1);
      publication.metFullCache = true;
    }
  }

  /** Waits until the time is up, another publish has come first, or {@link #wake} was called. */
  synchronized void await(int ms) throws InterruptedException {
    long deadlineNs = Clock.after(ms);
    while (!woken && Clock.msUntil(deadlineNs) > 0) {
      wait(Clock.msUntil(deadlineNs) + 1L);
    }
    woken = false;
  }

  synchronized void wake() {
    woken = true;
    notifyAll();
  }

  /** Ends all publishes so, those to come too. Its time does not grow with their number. */
  synchronized void shut(State outcome) {
    if (shutAs != null) {
      return;
    }
    abandoned += outcome == State.ABANDONED ? size() : 0;
    meters.queued = 0;
    shutNs = System.nanoTime();
    shutAs = outcome;
    for (int i = 0; i < awaited.size(); i++) {
      awaited.get(i).wake();
    }
    queue.clear();
    uses = new IdentityHashMap<>();
    bytes = 0;
  }

  private void enqueue(Publication publication) {
    queue.add(publication);
    lastDueNs = publication.dueNs - lastDueNs > 0 ? publication.dueNs : lastDueNs;
    if (publication.place == 0) {
      wake();
    }
  }

  /**
   * Counts a publish in or out, as it came. A chunk that many share counts once. Those that came
   * unencoded are encoded one batch at a time.
   */
  private void account(Publication publication, int sign) {
    bytes += (long) sign * publication.chargedUnencoded;
    if (!publication.charged.isEmpty()) {
      bytes += (long) sign * publication.entry().encoded().length;
    }
    for (Chunk chunk : publication.charged) {
      int before = uses.getOrDefault(chunk, 0);
      if (before == 0 || before + sign == 0) {
        bytes += (long) sign * chunk.bytes().length;
      }
      if (before + sign == 0) {
        uses.remove(chunk);
      } else {
        uses.put(chunk, before + sign);
      }
    }
  }
}
