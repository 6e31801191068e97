package fleetwarm.client;

import fleetwarm.protocol.Seating;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Where the nodes are. It keeps the addresses that it was given, until an answer's head shows that
 * they are too few or that the members have changed. An {@link Inquiry} then finds the members' own
 * names. A stale list costs only time, as majorities are counted by receipts. Any thread may call
 * it.
 */
final class Directory implements Runnable {
  /** Inquiries that bring nothing new are spaced out, or a fleet would swamp a cache in trouble. */
  private static final int FIRST_PAUSE_MS = 250;

  private static final int LAST_PAUSE_MS = 16_000;
  private static final int TIMEOUT_MS = 3_000;

  private final Network network;
  private final List<Address> given;
  private final AtomicBoolean hasThread = new AtomicBoolean();
  private volatile List<Address> addresses;
  private volatile Strays strays;
  private volatile @Nullable Seating known;

  private volatile boolean isInDoubt;
  private volatile boolean areNamesUseless;
  private volatile int latestHint;
  private volatile long notBeforeNs = System.nanoTime();
  private String domain = "";
  private int answeredHint;
  private int pauseMs = FIRST_PAUSE_MS;

  Directory(Network network, List<Address> given) {
    this.network = network;
    this.given = given;
    addresses = given;
    strays = new Strays(given);
  }

  List<Address> addresses() {
    return addresses;
  }

  Strays strays() {
    return strays;
  }

  /** Takes what an answer's head says, which no key vouches for. An earlier release's has -1. */
  void hint(int generation, int clusterSize) {
    Seating last = known;
    boolean fits =
        last == null
            ? generation == 0 && clusterSize <= given.size()
            : generation == last.roster().generation() && clusterSize == last.roster().size();
    if (!fits && generation >= 0 && !network.approach.isFixed()) {
      if (generation > latestHint) {
        latestHint = generation;
        notBeforeNs = System.nanoTime();
      }
      isInDoubt = true;
    }
  }

  /** All members that it has learned may be gone, and a given address lead to others. */
  void noteFailure() {
    if (known != null) {
      isInDoubt = true;
    }
  }

  /** Whether more addresses may soon be known. */
  boolean mayLearn() {
    return isInDoubt && !areNamesUseless;
  }

  /** Returns at once. */
  void learnSoonIfDue() {
    if (isDue() && !hasThread.getAndSet(true)) {
      try {
        Threads.start("members", this);
      } catch (OutOfMemoryError noThread) {
        notBeforeNs = Clock.after(LAST_PAUSE_MS);
        hasThread.set(false);
      }
    }
  }

  @Override
  public void run() {
    try {
      learnIfDue();
    } catch (Throwable fullHeap) {
      // The next answer's head raises the doubt again.
    } finally {
      hasThread.set(false);
    }
  }

  synchronized void learnIfDue() throws InterruptedException {
    if (!isDue()) {
      return;
    }
    pauseMs = latestHint > answeredHint ? FIRST_PAUSE_MS : Math.min(2 * pauseMs, LAST_PAUSE_MS);
    answeredHint = latestHint;
    notBeforeNs = Clock.after(pauseMs);
    Inquiry inquiry = new Inquiry(network, given, known, domain, TIMEOUT_MS);
    Seating found = inquiry.run(addresses);
    if (found == null) {
      return;
    }
    isInDoubt = latestHint > Math.max(answeredHint, found.roster().generation());
    areNamesUseless = !inquiry.reachesByName(found);
    if (!areNamesUseless) {
      known = found;
      domain = inquiry.domain();
      take(inquiry.addressesOf(found));
    }
  }

  private void take(List<Address> members) {
    boolean areOthers = members.size() != addresses.size();
    for (Address member : members) {
      areOthers |= member.placeIn(addresses) < 0;
    }
    if (areOthers) {
      strays = new Strays(members);
      addresses = members;
    }
  }

  private boolean isDue() {
    return isInDoubt && Clock.msUntil(notBeforeNs) == 0;
  }
}
