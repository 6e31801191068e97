package fleetwarm.client;

import fleetwarm.protocol.Entry;
import java.util.List;

/**
 * Knows whether the code that was saved for this client is still in the cache. A retire drops it,
 * and a cluster that was deployed anew never had it. Any thread may call it, but only the publisher
 * passes it entries or a sender.
 */
final class Audit {
  /** A caller may poll {@code save}, so an answer lasts this long, and is renewed meanwhile. */
  private static final int FRESH_MS = 2_000;

  private final Announcer announcer;
  private final Backoff backoff = new Backoff();
  private Witnesses witnesses = new Witnesses();
  private boolean hasCode;
  private boolean hasLostCode;
  private long askedUntilNs = System.nanoTime();
  private boolean isPolled;
  private long polledNs;
  private long dueNs;
  private long passBeganNs;
  private long freshUntilNs = System.nanoTime();

  Audit(Announcer announcer) {
    this.announcer = announcer;
  }

  synchronized void saved(List<Entry> entries) {
    witnesses.add(entries);
    hasCode |= !entries.isEmpty();
  }

  synchronized void learnEpoch(long epoch) {
    if (announcer.learnEpoch(epoch)) {
      witnesses = new Witnesses();
      hasLostCode |= hasCode;
      hasCode = false;
    }
  }

  /** See {@link CacheClient#startOverIfRetired}. */
  synchronized boolean startOverIfRetired() {
    boolean startsOver = announcer.startOverIfRetired();
    hasLostCode &= !startsOver;
    return startsOver;
  }

  synchronized String losses() {
    return hasLostCode ? "the build was retired after some of this code was saved" : "";
  }

  /**
   * Whether a majority has just shown that it has the code. If not, the publisher will ask. An
   * answer from before the call will do only once the caller's time is up.
   */
  synchronized boolean hasPassed(long calledNs, boolean isLastLook) {
    boolean hasPassed = !hasCode || Clock.msUntil(freshUntilNs) > 0;
    if (hasCode && hasPassed && passBeganNs - calledNs < 0 && !isLastLook) {
      dueNs = System.nanoTime();
      askedUntilNs = Clock.after(FRESH_MS);
      return false;
    }
    dueNs = isAsked() ? dueNs : System.nanoTime();
    long gapMs = isPolled ? Clock.msSince(polledNs) : 0;
    askedUntilNs = Clock.after(hasPassed ? 0 : FRESH_MS + 2 * gapMs);
    isPolled = !hasPassed;
    polledNs = System.nanoTime();
    freshUntilNs = System.nanoTime();
    return hasPassed;
  }

  private boolean isAsked() {
    return Clock.msUntil(askedUntilNs) > 0;
  }

  synchronized int waitMs() {
    return isAsked() ? Clock.msUntil(dueNs) : Integer.MAX_VALUE;
  }

  /** Asks the nodes, and returns whether a majority has the code. */
  boolean check(MajoritySender sender) throws InterruptedException {
    long beganNs = System.nanoTime();
    boolean passes = witnesses.areStillSaved(sender);
    synchronized (this) {
      if (passes && isAsked()) {
        dueNs = Clock.after(FRESH_MS / 2);
        freshUntilNs = Clock.after(FRESH_MS);
        passBeganNs = beganNs;
        backoff.reset();
      } else if (isAsked()) {
        freshUntilNs = beganNs;
        dueNs = Clock.after(sender.pauseMs(backoff));
      }
    }
    return passes;
  }
}
