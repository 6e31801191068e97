package fleetwarm.sharing;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Where a transport leaves news for the machine, in bounded memory. Any thread may call it. */
public final class Inbox {
  /**
   * News other than an offer. It stands in line, so the machine sees the offers before it first.
   */
  enum Signal {
    PACK_ENDS,
    CROWD
  }

  /** In place of a count, after a mere tick. */
  static final int NO_ANSWER = -1;

  private final Transport transport;
  private final Budget budget;
  private final Runnable wake;
  private final Queue<Object> news = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean crowdInLine = new AtomicBoolean();
  private final AtomicInteger crowd = new AtomicInteger(NO_ANSWER);

  Inbox(Transport transport, Budget budget, Runnable wake) {
    this.transport = transport;
    this.budget = budget;
    this.wake = wake;
  }

  /** Takes entries of this build, a routine's best first. Those past the budget are left. */
  public void deliver(List<Offer> offers) {
    for (Offer offer : offers) {
      if (budget.take(Budget.bytesOf(offer))) {
        news.add(offer);
      } else {
        budget.mark(offer.routine());
        transport.forget(offer.variant());
      }
    }
    wake.run();
  }

  /** Says that the boot pack is complete, or empty. What follows leaves no variant out. */
  public void packEnds() {
    news.add(Signal.PACK_ENDS);
    wake.run();
  }

  /**
   * After each answer of the cache: says how many instances run this build, this one included. It
   * is 0 if the cache does not answer.
   */
  public void crowd(int instances) {
    crowd.set(instances);
    tick();
  }

  /** Has the machine run, for what is due by the clock. Call it about twice a second. */
  public void tick() {
    if (!crowdInLine.getAndSet(true)) {
      news.add(Signal.CROWD);
    }
    wake.run();
  }

  /** An {@link Offer} or a {@link Signal}. */
  @Nullable Object poll() {
    return news.poll();
  }

  boolean isEmpty() {
    return news.isEmpty();
  }

  int takeCrowd() {
    crowdInLine.set(false);
    return crowd.getAndSet(NO_ANSWER);
  }
}
