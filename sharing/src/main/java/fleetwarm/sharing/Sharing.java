package fleetwarm.sharing;

import fleetwarm.claims.Ledger;
import fleetwarm.codec.Blocks;
import fleetwarm.codec.ByteReader;
import fleetwarm.codec.HeapMemory;
import fleetwarm.codec.Lookup;
import fleetwarm.codec.Memory;
import fleetwarm.protocol.Run;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * An instance's side of the fleet. The runtime says which routines it {@link #want}s, and calls
 * {@link #work} whenever it is woken or has changed a fact. Only the ledger's thread may call it,
 * except where a method says otherwise.
 *
 * <p>A routine is unwanted, wanted or at rest. Only a wanted one has a {@link Slot}. The others are
 * a number and a few words in the wiring's {@link Memory}.
 */
public final class Sharing<W> {
  /** How many routines one slice of work may check claims for. */
  private static final int CHECKS_PER_SLICE = 16;

  /**
   * How an instance is connected.
   *
   * @param transport null for a cache-free instance
   * @param wake called on the transport's threads when {@link #work} has something to do
   * @param budgetBytes the most memory that received code may hold until it is installed
   * @param random draws this instance's lots
   * @param memory where entries, claims, names and a seeder's publishes are kept
   */
  public record Wiring(
      @Nullable Transport transport,
      Runnable wake,
      long budgetBytes,
      Random random,
      Memory memory) {
    /** On the heap, with an eighth of it for a budget. */
    public Wiring(@Nullable Transport transport, Runnable wake) {
      this(transport, wake, Runtime.getRuntime().maxMemory() / 8, new Random());
    }

    /** On the heap. */
    public Wiring(@Nullable Transport transport, Runnable wake, long budgetBytes, Random random) {
      this(transport, wake, budgetBytes, random, new HeapMemory());
    }

    public Wiring(@Nullable Transport transport, Runnable wake, Memory memory, long budgetBytes) {
      this(transport, wake, budgetBytes, new Random(), memory);
    }
  }

  final Transport transport;
  final Observer<W> observer;
  final Counts counts = new Counts();
  final Checker<W> checker;
  final Routines<W> routines;
  final Stock stock;
  final Stockroom<W> stockroom;
  final Turns turns;
  final Drafts drafts;
  final Refiner<W> refiner;
  final Reliances reliances;
  final Budget budget;

  private final boolean connected;
  private final Crowd crowd;
  private final Inbox inbox;

  /** Gates with a candidate that may go in now. */
  private final ArrayDeque<Gate<W>> due = new ArrayDeque<>();

  private final ArrayDeque<Gate<W>> putOff = new ArrayDeque<>();

  /** Null until a seeder publishes. */
  private volatile @Nullable Spool spool;

  private volatile boolean closed;
  private boolean hasPack;
  private boolean hasNewOffers;

  private Sharing(Ledger<W> ledger, Observer<W> observer, Wiring wiring, long nowNs) {
    this.observer = observer;
    connected = wiring.transport() != null;
    transport = wiring.transport() != null ? wiring.transport() : new NoTransport();
    checker = new Checker<>(ledger);
    crowd = new Crowd(connected ? 0 : 1, nowNs);
    budget = new Budget(wiring.budgetBytes());
    Blocks entries = wiring.memory().newBlocks();
    inbox =
        new Inbox(
            transport,
            budget,
            wiring.memory(),
            entries,
            wiring.wake(),
            observer.hearsOfLeftEntries());
    routines = new Routines<>(wiring.memory(), wiring.random());
    stock = new Stock(wiring.memory(), entries, budget);
    turns = new Turns(crowd, nowNs);
    drafts = new Drafts(wiring.transport(), crowd);
    refiner = new Refiner<>(crowd);
    reliances = new Reliances(wiring.memory(), routines.names);
    stockroom = new Stockroom<>(this, budget);
  }

  /** Starts the transport, and returns at once. */
  public static <W> Sharing<W> start(
      Ledger<W> ledger, Observer<W> observer, Wiring wiring, long nowNs) {
    Sharing<W> sharing = new Sharing<>(ledger, observer, wiring, nowNs);
    sharing.transport.start(sharing.inbox);
    return sharing;
  }

  /** Routines are numbered from 0 up to this, as they are first named here or by the cache. */
  public int routineCount() {
    return routines.count();
  }

  /** A routine's number, which never changes. It gets one if it has none. */
  public int number(String routine) {
    ByteReader name = Names.encode(routine);
    int number = routines.names.find(name);
    return number != Lookup.ABSENT ? number : routines.add(name);
  }

  /** A routine's number, or -1 if it has none. */
  public int find(String routine) {
    return routines.names.find(Names.encode(routine));
  }

  /** A routine's name, made anew at each call. */
  public String routine(int number) {
    return routines.names.name(Objects.checkIndex(number, routines.count()));
  }

  /** See {@link #want(int, Installer)}. */
  public Slot<W> want(String routine, @Nullable Installer<W> installer) {
    return want(number(routine), installer);
  }

  /**
   * Says that a routine can take code from now on. Until then its entries are left unchecked. Those
   * that were dropped are fetched again. The slot of a routine that was at rest has its code.
   *
   * @param installer null for a seeder's routine, which takes none
   */
  public Slot<W> want(int number, @Nullable Installer<W> installer) {
    if (slot(Objects.checkIndex(number, routines.count())) != null) {
      throw new IllegalStateException(routine(number) + " is wanted already");
    }
    Slot<W> slot = new Slot<>(this, number, installer);
    routines.setSlot(number, slot);
    routines.setResting(number, false);
    slot.readMark();
    if (slot.installed() == null && routines.droppedGrade(number) > slot.gate.bestGrade()) {
      routines.setLacksVariants(number, true);
      slot.requestVariants();
    }
    slot.gate.offer();
    return slot;
  }

  /**
   * Takes back a {@link #want}, or ends a rest. A wanted routine's code is discarded; a resting
   * one's must be gone already. Entries that were refused for a claim get another chance.
   */
  public void unwant(int number) {
    Slot<W> slot = slot(Objects.checkIndex(number, routines.count()));
    if (slot != null) {
      slot.gate.close();
    }
    routines.setResting(number, false);
    stockroom.reopen(number);
  }

  /**
   * Goes on with a new ledger, and so without any verdict. It unwants every routine that is wanted,
   * and tells no observer. Routines at rest keep their code.
   */
  public void restart(Ledger<W> fresh) {
    for (int number = 0; number < routines.count(); number++) {
      Slot<W> slot = slot(number);
      if (slot != null) {
        slot.gate.close();
      }
      stockroom.reopen(number);
    }
    due.clear();
    putOff.clear();
    checker.replace(fresh);
  }

  /** Null unless the routine is wanted. */
  public @Nullable Slot<W> slot(int number) {
    return routines.slot(number);
  }

  /** See {@link Slot#rest}. */
  public boolean isResting(int number) {
    return routines.isResting(number);
  }

  /** Tells whether a routine has entries that are not kept out, here or to be fetched again. */
  public boolean hasEntries(int number) {
    return stock.countUsable(number) > 0 || routines.droppedGrade(number) != Grade.NONE;
  }

  /** The same for those that are here. */
  public boolean holdsEntries(int number) {
    return stock.countUsable(number) > 0;
  }

  /** The highest grade that has arrived or that a seeder published here, or {@link Grade#NONE}. */
  public int bestGrade(int number) {
    return routines.bestGrade(number);
  }

  /** The routines that have entries here, and are neither wanted nor at rest. */
  public List<String> unwanted() {
    List<String> names = new ArrayList<>();
    for (int number = 0; number < routines.count(); number++) {
      if (slot(number) == null && !isResting(number) && stock.countUsable(number) > 0) {
        names.add(routine(number));
      }
    }
    return names;
  }

  public boolean hasWork() {
    return !inbox.isEmpty() || !due.isEmpty();
  }

  /** Does one short slice of work, and tells whether more is waiting. */
  public boolean work(long nowNs) {
    for (int checks = 0; checks < CHECKS_PER_SLICE; ) {
      Gate<W> gate = due.poll();
      if (gate != null) {
        gate.attend();
        checks++;
        continue;
      }
      stockroom.keepBudget(); // Only now, so that what a routine waited for has been tried.
      Object news = inbox.poll();
      if (news instanceof Inbox.Arrival arrival) {
        hasNewOffers = true;
        checks += stockroom.file(inbox.takeName(arrival.name), arrival, !hasPack) ? 1 : 0;
      } else if (news instanceof Inbox.Left left) {
        stockroom.fileName(inbox.takeName(left.name));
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

  /** Offers again all code whose install was put off. No claim is checked again. */
  public void retry() {
    for (int left = putOff.size(); left > 0; left--) {
      putOff.remove().retry();
    }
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
    stockroom.shrinkTo(bytes);
  }

  /**
   * Takes all cached code out, drops all entries, and tells the cache so unless a routine is at
   * rest.
   */
  public void dropRevokedCode() {
    boolean isAllOut = true;
    for (int number = 0; number < routines.count(); number++) {
      isAllOut &= !isResting(number);
      Slot<W> slot = slot(number);
      Candidate<W> code = slot == null ? null : slot.installed();
      if (slot != null && code != null && code.isFromCache()) {
        slot.lose(Slot.Loss.MAY_RETURN);
      }
    }
    stockroom.shrinkTo(0);
    // What still waits in line came before the revocation. The next tick finds it gone.
    if (isAllOut && !inbox.hasArrivals()) {
      transport.reportRevoked();
    }
  }

  /** Drops the received code of routines that have code. It can be had again. */
  public void dropInstalled() {
    stockroom.dropInstalled();
  }

  /** Drops all received code but that for wanted routines which have none. It can be had again. */
  public void shrink() {
    stockroom.dropAllButWanted();
  }

  /**
   * Publishes a seeder's code without waiting for a turn. It is not checked, installed or
   * withdrawn. It is encoded at once, and nothing of it is kept on the heap but what the wiring
   * puts there.
   *
   * @param grade one above {@link #bestGrade} has instances prefer it to all that came before
   */
  public void publish(int number, Compiled<W> code, int grade, long hotness, long nowNs) {
    int kept = Math.max(Grade.EARLY, Math.min(grade, Grade.HIGHEST));
    Draft draft = new Draft(routine(number), hotness, kept, code);
    routines.published(number, kept);
    if (connected) {
      Spool known = spool;
      known = known != null ? known : new Spool(transport, inbox.memory(), budget.limit(), nowNs);
      spool = known;
      known.add(number, draft, nowNs);
    }
  }

  /**
   * Tells whether what is published and not yet saved is within the budget. If not, a seeder should
   * hold back: past twice the budget a publish is dropped, and {@link #save} says so.
   */
  public boolean hasRoomToPublish() {
    Spool known = spool;
    return known == null || known.hasRoom();
  }

  /** Tells whether a {@link #publish} was dropped or refused, and so will never be saved. */
  public boolean hasLostPublishes() {
    Spool known = spool;
    return known != null && known.hasLost();
  }

  /** Tells whether a routine rests on cached code, or its highest {@link #publish} is saved. */
  public boolean isSaved(int number) {
    Spool known = spool;
    return isResting(number) || (known != null && known.isSaved(number));
  }

  /** Tells {@code status} what share of recent work ran in code that {@link Slot#isSaved}. */
  public void reportSeeded(double share) {
    transport.reportSeeded(share);
  }

  /**
   * Tells {@code await} how far this run has got. {@link Run.State#SEEDED} is stored once a
   * majority has the drafts, and the received code too. Any thread may call this, and the next.
   */
  public void reportRun(Run.State state, String detail) {
    reliances.tell(transport);
    Spool known = spool;
    if (known != null && state == Run.State.SEEDED) {
      known.reportSeeded(detail);
    } else {
      transport.reportRun(state, detail);
    }
  }

  /** Tells whether an operator has vouched for this seeder's traffic. */
  public boolean isVouchedFor() {
    return transport.isVouchedFor();
  }

  /**
   * For a seeder that can publish all its code again: tells once after each retire that it must.
   */
  public boolean startOverIfRetired() {
    return transport.startOverIfRetired();
  }

  /** Adds what became of entries and publishes. Any thread may call this. */
  public void addStatistics(Map<String, Number> statistics) {
    counts.addTo(statistics);
    checker.addTo(statistics);
    statistics.put("published_saved", 0);
    if (connected) {
      statistics.put("entries_held_bytes", budget.held());
      statistics.put("publishes_withdrawn", counts.withdrawn);
      statistics.put("crowd", crowd.size());
      transport.addStatistics(statistics);
      Spool known = spool;
      if (known != null) {
        known.addTo(statistics);
      }
      statistics.put(
          "entries_left", budget.left() + statistics.getOrDefault("entries_left", 0).longValue());
    }
  }

  /**
   * For a seeder: waits until a majority has all drafts, and all received code that was used in
   * place of one. Returns why it has not, or "". Any thread.
   */
  public String save(long timeoutMs) throws InterruptedException {
    long startNs = System.nanoTime();
    // An entry that arrives during the wait takes a draft out of it, and so needs another round.
    for (long leftMs = timeoutMs; ; ) {
      long additions = reliances.additions();
      reliances.tell(transport);
      Spool known = spool;
      String problem = known == null ? transport.save(leftMs) : known.save(leftMs);
      if (!problem.isEmpty() || reliances.additions() == additions) {
        return problem;
      }
      leftMs = timeoutMs - (System.nanoTime() - startNs) / 1_000_000;
      if (leftMs <= 0) {
        return "entries have just come into use that no majority is known to have";
      }
    }
  }

  /**
   * Sends all drafts, turn or no turn, within the transport's deadlines. No revocation would be
   * heard from now on, so it wakes the runtime, whose next {@link #work} discards all cached code.
   * Any thread.
   */
  public void close() {
    Spool known = spool;
    if (known != null && !crowd.isCacheAway()) {
      known.sendAll(System.nanoTime());
    }
    transport.close();
    closed = true;
    if (connected) {
      inbox.tick();
    }
  }

  boolean barsCachedCode() {
    return closed || transport.isRevoked();
  }

  void addDue(Gate<W> gate) {
    due.add(gate);
  }

  void addPutOff(Gate<W> gate) {
    putOff.add(gate);
  }

  private void hearCrowd(long nowNs) {
    int answer = inbox.takeCrowd();
    if (barsCachedCode()) {
      observer.revoked(this);
    }
    boolean restarted = crowd.restartIfStalled(nowNs);
    if (answer != Inbox.NO_ANSWER) {
      crowd.hear(answer, hasNewOffers, nowNs);
      hasNewOffers = false;
    }
    drafts.crowdChanged(restarted, nowNs);
    for (Slot<W> slot : refiner.due(nowNs)) {
      slot.gate.dropEarlyCode();
      slot.takeTurn();
    }
    Spool known = spool;
    if (known != null) {
      known.advance(nowNs);
    }
  }

  /** Stands in where there is no cache. No draft is made then. */
  private static final class NoTransport implements Transport {
    @Override
    public void start(Inbox inbox) {}

    @Override
    public Parcel publish(Draft draft, long notBeforeNs) {
      throw new IllegalStateException("there is no cache to publish to");
    }

    @Override
    public String save(long timeoutMs) {
      return "it runs without a cache";
    }
  }
}
