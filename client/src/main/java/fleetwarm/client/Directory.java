package fleetwarm.client;

import fleetwarm.client.Bearings.Doubt;
import fleetwarm.protocol.Sender;

/**
 * Runs an {@link Inquiry} when the {@link Bearings} are in doubt, one at a time and on a thread of
 * its own. Any thread may call it. It shares their lock, so that each answer ends a wait.
 */
public final class Directory implements Runnable {
  /** Inquiries that bring nothing new are spaced out, or a fleet would swamp a cache in trouble. */
  private static final int FIRST_PAUSE_MS = 250;

  private static final int LAST_PAUSE_MS = 16_000;

  private final Network network;
  private final Bearings bearings;
  private boolean isAsking;
  private boolean isNarrow;
  private long beganNs = Clock.after(-2 * LAST_PAUSE_MS);
  private int pauseMs;

  Directory(Network network, Bearings bearings) {
    this.network = network;
    this.bearings = bearings;
  }

  /** See {@link Bearings#objectionTo}. If the client has no home yet, this looks for one. */
  String objectionTo(Sender sender) {
    synchronized (bearings) {
      if (bearings.objectionTo(sender).isEmpty()) {
        return "";
      }
      learnSoonIfDue();
      while (isAsking && bearings.home() == null) {
        Threads.await(bearings, Inquiry.TIMEOUT_MS);
      }
      return bearings.objectionTo(sender);
    }
  }

  /** Whether more places may soon be known. */
  boolean mayLearn() {
    synchronized (bearings) {
      return isAsking || isDue();
    }
  }

  /** Returns at once. */
  void learnSoonIfDue() {
    synchronized (bearings) {
      if (isAsking || !isDue()) {
        return;
      }
      boolean isNew =
          bearings.doubt() == Doubt.URGENT || Clock.msSince(beganNs) >= 2 * LAST_PAUSE_MS;
      pauseMs = isNew ? FIRST_PAUSE_MS : Math.min(2 * pauseMs, LAST_PAUSE_MS);
      beganNs = System.nanoTime();
      isNarrow = bearings.beginInquiry();
      try {
        Threads.start("members", this);
        isAsking = true;
      } catch (OutOfMemoryError noThread) {
        bearings.raise(Doubt.SOME);
      }
    }
  }

  /** Waits until a majority has answered, and a moment more. */
  void learnIfDue() throws InterruptedException {
    learnIfDue(Inquiry.STRAGGLER_MS);
  }

  /** The same, and the other members get so long. */
  public void learnIfDue(int stragglerMs) throws InterruptedException {
    synchronized (bearings) {
      learnSoonIfDue();
      while (isAsking
          && !(isNarrow
              ? bearings.hasPlacedAMajority()
              : bearings.hasHeard(/* all= */ false, beganNs))) {
        bearings.wait();
      }
      long endNs = Clock.after(stragglerMs);
      while (isAsking && !bearings.hasHeard(/* all= */ true, beganNs) && Clock.msUntil(endNs) > 0) {
        bearings.wait(Clock.msUntil(endNs) + 1L);
      }
    }
  }

  @Override
  public void run() {
    try {
      Inquiry inquiry = new Inquiry(network, Inquiry.TIMEOUT_MS);
      if (isNarrow) {
        inquiry.seek(beganNs);
      } else {
        var unused = inquiry.run(beganNs);
      }
    } catch (Throwable fullHeap) {
      bearings.raise(Doubt.SOME);
    } finally {
      synchronized (bearings) {
        isAsking = false;
        bearings.notifyAll();
      }
    }
  }

  private boolean isDue() {
    if (bearings.doubt() == Doubt.URGENT) {
      return bearings.home() == null || Clock.msSince(beganNs) >= FIRST_PAUSE_MS;
    }
    return bearings.doubt() == Doubt.SOME && Clock.msSince(beganNs) >= pauseMs;
  }
}
