package fleetwarm.sharing;

import fleetwarm.claims.ClaimSource;
import fleetwarm.codec.Blocks;
import fleetwarm.codec.ByteReader;
import fleetwarm.codec.Memory;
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

  /** An offer whose name, payload and parts have been copied into blocks. */
  static final class Arrival {
    final int name;
    final int payload;
    final int parts;
    final int grade;
    final long variant;
    final ClaimSource claims;

    /** What the budget has been charged. */
    final long bytes;

    private Arrival(Offer offer, Blocks blocks, long bytes) {
      this.name = blocks.put(Names.encode(offer.routine()));
      this.payload = blocks.put(offer.payload());
      this.parts = blocks.put(offer.parts());
      this.grade = Grade.read(offer.payload());
      this.variant = offer.variant();
      this.claims = offer.claims();
      this.bytes = bytes;
    }
  }

  /** An entry that was left out, of which only the name has been copied into a block. */
  static final class Left {
    final int name;

    private Left(int name) {
      this.name = name;
    }
  }

  /** In place of a count, after a mere tick. */
  static final int NO_ANSWER = -1;

  private final Transport transport;
  private final Budget budget;
  private final Memory memory;
  private final Blocks blocks;
  private final Runnable wake;
  private final boolean tellsOfLeft;
  private final Queue<Object> news = new ConcurrentLinkedQueue<>();
  private final AtomicInteger arrivals = new AtomicInteger();
  private final AtomicBoolean crowdInLine = new AtomicBoolean();
  private final AtomicInteger crowd = new AtomicInteger(NO_ANSWER);

  Inbox(
      Transport transport,
      Budget budget,
      Memory memory,
      Blocks blocks,
      Runnable wake,
      boolean tellsOfLeft) {
    this.tellsOfLeft = tellsOfLeft;
    this.memory = memory;
    this.blocks = blocks;
    this.transport = transport;
    this.budget = budget;
    this.wake = wake;
  }

  /** Where a transport had best keep the claims that its offers share. */
  public Memory memory() {
    return memory;
  }

  /** The most that received code may take there. */
  public long budgetBytes() {
    return budget.limit();
  }

  /** Copies entries of this build, a routine's best first. Those past the budget are left. */
  public void deliver(List<Offer> offers) {
    for (Offer offer : offers) {
      long bytes = Budget.bytesOf(offer.payload().remaining(), offer.parts().length);
      if (!memory.isFull() && budget.take(bytes)) {
        add(offer, bytes);
      } else {
        decline(offer);
      }
    }
    wake.run();
  }

  private void add(Offer offer, long bytes) {
    try {
      news.add(new Arrival(offer, blocks, bytes));
      arrivals.incrementAndGet();
    } catch (OutOfMemoryError e) {
      budget.give(bytes);
      decline(offer);
    }
  }

  private void decline(Offer offer) {
    left(offer.routine());
    budget.countLeft();
    transport.forget(offer.variant());
  }

  /** Says that the transport has left out an entry, which it can fetch if it is asked to. */
  public void left(String routine) {
    budget.mark(routine);
    try {
      if (tellsOfLeft) {
        news.add(new Left(blocks.put(Names.encode(routine))));
      }
    } catch (OutOfMemoryError e) {
      // The routine will be compiled here.
    }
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
      try {
        news.add(Signal.CROWD);
      } catch (OutOfMemoryError e) {
        crowdInLine.set(false);
      }
    }
    wake.run();
  }

  /** An {@link Arrival}, a {@link Left} or a {@link Signal}. */
  @Nullable Object poll() {
    Object next = news.poll();
    if (next instanceof Arrival) {
      arrivals.decrementAndGet();
    }
    return next;
  }

  /** Only once for each block. */
  ByteReader takeName(int block) {
    ByteReader name = blocks.read(block);
    blocks.free(block);
    return name;
  }

  boolean hasArrivals() {
    return arrivals.get() > 0;
  }

  boolean isEmpty() {
    return news.isEmpty();
  }

  int takeCrowd() {
    crowdInLine.set(false);
    return crowd.getAndSet(NO_ANSWER);
  }
}
