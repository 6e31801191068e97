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

  /** By time. A tree's comparator would enter the profile of the service's own trees. */
  private final List<Publication> queue = new ArrayList<>();

  private final IdentityHashMap<Chunk, Integer> uses = new IdentityHashMap<>();
  private long added;
  private long bytes;
  private int overflowed;
  private boolean woken;
  private @Nullable State shutAs;

  Outbox(Meters meters, long publisherId, long budgetBytes) {
    this.publisherId = publisherId;
    this.meters = meters;
    this.budgetBytes = budgetBytes;
  }

  /** Queues a publish, or refuses it if there is no room. */
  synchronized void add(Publication publication) {
    if (shutAs != null || queue.size() == MAX_PUBLISHES || bytes > budgetBytes) {
      overflowed += shutAs == null ? 1 : 0;
      end(publication, shutAs != null ? shutAs : State.REFUSED, 0);
      return;
    }
    publication.number = ++added;
    publication.charged = publication.chunks();
    enqueue(publication);
    account(publication, 1);
    meters.queued = queue.size();
  }

  synchronized void move(Publication publication, long dueNs) {
    if (dequeue(publication)) {
      publication.dueNs = dueNs;
      enqueue(publication);
    }
  }

  /** Makes all that is held due. The order stays. */
  synchronized void release() {
    long nowNs = System.nanoTime();
    for (Publication publication : new ArrayList<>(queue)) {
      if (publication.dueNs - nowNs > 0) {
        dequeue(publication);
        publication.dueNs = nowNs;
        publication.number = ++added;
        enqueue(publication);
      }
    }
  }

  synchronized int size() {
    return queue.size();
  }

  /** How many it has refused for lack of room. */
  synchronized int overflowed() {
    return overflowed;
  }

  /** How long until the first is due. */
  synchronized int waitMs() {
    return queue.isEmpty() ? Integer.MAX_VALUE : Clock.msUntil(queue.get(0).dueNs);
  }

  /** The first that are due. They stay here until their state is final. */
  synchronized List<Publication> due(int most) {
    List<Publication> due = new ArrayList<>();
    for (Publication publication : queue) {
      if (due.size() == most || Clock.msUntil(publication.dueNs) > 0) {
        break;
      }
      due.add(publication);
    }
    return due;
  }

  /** The only way out. It does nothing to a publish whose state is final. */
  synchronized void end(Publication publication, State outcome, long epoch) {
    if (publication.state() != State.QUEUED) {
      return;
    }
    if (dequeue(publication)) {
      account(publication, -1);
      publication.charged = List.of();
    }
    // Whoever waits for the state must find it counted.
    if (outcome == State.SAVED) {
      meters.saved.incrementAndGet();
      meters.publishNs.addAndGet(Math.max(0, System.nanoTime() - publication.dueNs));
    } else if (outcome == State.REFUSED && shutAs == null) {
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

  /** Ends all publishes so, those to come too. */
  synchronized void shut(State outcome) {
    shutAs = outcome;
    while (!queue.isEmpty()) {
      end(queue.get(0), outcome, 0);
    }
  }

  private void enqueue(Publication publication) {
    queue.add(placeOf(publication), publication);
    if (publication.equals(queue.get(0))) {
      wake();
    }
  }

  /**
   * Counts a publish that came encoded in or out. A chunk that many share counts once. The others
   * are encoded one batch at a time.
   */
  private void account(Publication publication, int sign) {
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

  private boolean dequeue(Publication publication) {
    int place = placeOf(publication);
    boolean found = place < queue.size() && queue.get(place).number == publication.number;
    if (found) {
      queue.remove(place);
    }
    return found;
  }

  /** How many in the queue come before it. */
  private int placeOf(Publication publication) {
    int low = 0;
    for (int high = queue.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      Publication other = queue.get(middle);
      long lead = publication.dueNs - other.dueNs;
      if (lead > 0 || (lead == 0 && publication.number > other.number)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
