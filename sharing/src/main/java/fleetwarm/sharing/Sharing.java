package fleetwarm.sharing;

import fleetwarm.claims.Ledger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * An instance's side of the fleet. The runtime says which routines it {@link #want}s, and calls
 * {@link #work} whenever it is woken or has changed a fact. Only the ledger's thread may call it,
 * except where a method says otherwise.
 */
public final class Sharing<W> {
  /** How many routines one slice of work may check claims for. */
  private static final int CHECKS_PER_SLICE = 16;

  /** A crowd can publish dozens of variants of a routine. The others can be fetched again. */
  private static final int MAX_VARIANTS = 8;

  /**
   * How an instance is connected.
   *
   * @param transport null for a cache-free instance
   * @param wake called on the transport's threads when {@link #work} has something to do
   * @param budgetBytes the most memory that received code may hold until it is installed
   * @param random draws this instance's lots
   */
  public record Wiring(
      @Nullable Transport transport, Runnable wake, long budgetBytes, Random random) {
    /** With an eighth of the heap for a budget. */
    public Wiring(@Nullable Transport transport, Runnable wake) {
      this(transport, wake, Runtime.getRuntime().maxMemory() / 8, new Random());
    }
  }

  final Transport transport;
  final Observer<W> observer;
  final Turns turns;
  final Drafts drafts;
  final Stock<W> stock;
  final Refiner<W> refiner;

  private final Ledger<W> ledger;
  private final boolean connected;
  private final Random random;
  private final Counts counts = new Counts();
  private final Crowd crowd;
  private final Budget budget;
  private final Inbox inbox;
  private final Gate<W> gate;
  private final Map<String, Slot<W>> slots = new HashMap<>();
  private boolean hasPack;
  private boolean hasNewOffers;

  private Sharing(Ledger<W> ledger, Observer<W> observer, Wiring wiring, long nowNs) {
    this.ledger = ledger;
    this.observer = observer;
    connected = wiring.transport() != null;
    transport = wiring.transport() != null ? wiring.transport() : new NoTransport();
    random = wiring.random();
    crowd = new Crowd(connected ? 0 : 1, nowNs);
    budget = new Budget(wiring.budgetBytes());
    inbox = new Inbox(transport, budget, wiring.wake());
    turns = new Turns(crowd, nowNs);
    drafts = new Drafts(wiring.transport(), crowd, counts);
    stock = new Stock<>(budget);
    refiner = new Refiner<>(crowd);
    gate = new Gate<>(this, ledger, counts);
  }

  /** Starts the transport, and returns at once. */
  public static <W> Sharing<W> start(
      Ledger<W> ledger, Observer<W> observer, Wiring wiring, long nowNs) {
    Sharing<W> sharing = new Sharing<>(ledger, observer, wiring, nowNs);
    sharing.transport.start(sharing.inbox);
    return sharing;
  }

  /**
   * Says that a routine can take code from now on. Until then its entries are left unchecked.
   *
   * @param installer null for a seeder's routine, which takes none
   */
  public Slot<W> want(String routine, @Nullable Installer<W> installer) {
    Slot<W> slot = slotOf(routine);
    if (slot.wanted) {
      throw new IllegalStateException(routine + " is wanted already");
    }
    slot.wanted = true;
    slot.installer = installer;
    if (budget.isMarked(routine)) {
      slot.lacksVariants = true;
      if (slot.candidates.isEmpty()) {
        slot.requestVariants();
      }
    }
    gate.offer(slot);
    return slot;
  }

  /** The routines that have entries here, and that nobody wants yet. */
  public List<String> unwanted() {
    List<String> routines = new ArrayList<>();
    for (Slot<W> slot : slots.values()) {
      if (!slot.wanted) {
        routines.add(slot.routine);
      }
    }
    return routines;
  }

  public boolean hasWork() {
    return !inbox.isEmpty() || gate.hasDue();
  }

  /** Does one short slice of work, and tells whether more is waiting. */
  public boolean work(long nowNs) {
    for (int checks = 0; checks < CHECKS_PER_SLICE; ) {
      Slot<W> due = gate.nextDue();
      if (due != null) {
        gate.attend(due);
        checks++;
        continue;
      }
      if (stock.isOverBudget()) { // Only now, so that what a routine waited for has been tried.
        drop(stock.surplus());
      }
      Object news = inbox.poll();
      if (news instanceof Offer offer) {
        hasNewOffers = true;
        checks += file(offer) ? 1 : 0;
      } else if (news == Inbox.Signal.PACK_ENDS) {
        hasPack = true;
      } else if (news == Inbox.Signal.CROWD) {
        hearCrowd(nowNs);
      } else {
        return false;
      }
    }
    return hasWork();
  }

  /** Tells whether a boot pack may still come: it has not been worked off, nor the cache missed. */
  public boolean awaitsPack() {
    return connected && !hasPack && !crowd.isCacheAway();
  }

  /** The instances that run this build, this one included, or 0 while the cache is not heard. */
  public int crowd() {
    return crowd.size();
  }

  /** Drops received code down to so many bytes, the least useful first. It can be had again. */
  public void shrinkTo(long bytes) {
    drop(stock.surplusOver(bytes));
  }

  /** Tells the cache what share of recent work ran in code that {@link Slot#isSaved}. */
  public void reportSeeded(double share) {
    transport.reportSeeded(share);
  }

  /** Adds what became of entries and publishes. Any thread may call this. */
  public void addStatistics(Map<String, Number> statistics) {
    counts.addTo(statistics);
    statistics.put("validation_cpu_ms", ledger.cpuNanos() / 1e6);
    statistics.put("claims_distinct", ledger.distinctClaims());
    statistics.put("published_saved", 0);
    if (connected) {
      statistics.put("entries_held_bytes", budget.held());
      statistics.put("publishes_withdrawn", counts.withdrawn);
      statistics.put("crowd", crowd.size());
      transport.addStatistics(statistics);
      statistics.put(
          "entries_left", budget.left() + statistics.getOrDefault("entries_left", 0).longValue());
    }
  }

  /**
   * For a seeder: waits until all drafts are saved. Returns why they are not, or "". Any thread.
   */
  public String save(long timeoutMs) throws InterruptedException {
    return transport.save(timeoutMs);
  }

  /** Sends all drafts, turn or no turn, within the transport's deadlines. Any thread. */
  public void close() {
    transport.close();
  }

  Collection<Slot<W>> slots() {
    return Collections.unmodifiableCollection(slots.values());
  }

  private void hearCrowd(long nowNs) {
    int answer = inbox.takeCrowd();
    boolean restarted = crowd.restartIfStalled(nowNs);
    if (answer != Inbox.NO_ANSWER) {
      crowd.hear(answer, hasNewOffers, nowNs);
      hasNewOffers = false;
    }
    drafts.crowdChanged(restarted, nowNs);
    for (Slot<W> slot : refiner.due(nowNs)) {
      gate.dropEarlyCode(slot);
      slot.inTurn = true;
    }
  }

  /** Files an offer under its routine, and tells whether that took a check of claims. */
  private boolean file(Offer offer) {
    boolean known = slots.containsKey(offer.routine());
    Slot<W> slot = slotOf(offer.routine());
    if (slot.knows(offer.variant())
        || (slot.pastEarly && Grade.read(offer.payload()) == Grade.EARLY)) {
      budget.give(Budget.bytesOf(offer));
      return false;
    }
    Candidate<W> candidate = new Candidate<>(slot, offer);
    List<Candidate<W>> candidates = slot.candidates;
    int at = candidates.size();
    while (at > 0 && candidates.get(at - 1).grade < candidate.grade) {
      at--;
    }
    candidates.add(at, candidate);
    stock.add(candidate, offer);
    counts.received++;
    slot.lacksVariants |= !hasPack;
    boolean checked = gate.reviewDraft(slot);
    if (candidates.size() > MAX_VARIANTS) {
      leaveOneOf(slot);
    }
    gate.offer(slot);
    if (!known) {
      observer.arrived(slot.routine);
    }
    return checked;
  }

  /**
   * Keeps the best, and the latest: that is from an instance which could use none of the others.
   */
  private void leaveOneOf(Slot<W> slot) {
    for (int i = slot.candidates.size() - 2; ; i--) {
      Candidate<W> candidate = slot.candidates.get(i);
      if (candidate.isFromCache() && candidate != slot.installed) {
        leave(candidate);
        return;
      }
    }
  }

  private void drop(List<Candidate<W>> surplus) {
    for (Candidate<W> candidate : surplus) {
      if (candidate == candidate.slot.installed) {
        stock.dropBytes(candidate);
      } else {
        leave(candidate);
      }
    }
  }

  /** Drops code that is not installed, such that the cache can deliver it again. */
  void leave(Candidate<W> candidate) {
    Slot<W> slot = candidate.slot;
    gate.remove(candidate);
    if (candidate.isFromCache()) {
      transport.forget(candidate.variant);
      budget.mark(slot.routine);
      slot.lacksVariants = true;
    }
    if (!slot.wanted && slot.candidates.isEmpty()) {
      slots.remove(slot.routine);
    }
  }

  private Slot<W> slotOf(String routine) {
    Slot<W> slot = slots.get(routine);
    if (slot == null) {
      slot = new Slot<>(this, gate, routine, random.nextInt(Crowd.LOTS));
      slots.put(routine, slot);
    }
    return slot;
  }

  /** Stands in where there is no cache. No draft is made then. */
  private static final class NoTransport implements Transport {
    @Override
    public void start(Inbox inbox) {}

    @Override
    public Parcel publish(Draft draft, long notBeforeNs) {
      throw new IllegalStateException("there is no cache to publish to");
    }
  }
}
