package fleetwarm.node.serve;

import static java.util.Comparator.comparingLong;

import fleetwarm.node.replica.FeedLag;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Lets publishes in no faster than the feeds of all nodes can bring them to their followers, so
 * that overload delays a save and not a saved entry.
 *
 * <p>It is a bucket of bytes, which all growth of the store drains. Pulls count too, or the rates
 * of all nodes would add up. The rate falls quickly while any node's feeds are late, and grows
 * slowly while they are not and publishes wait. It never falls below a floor, and a node that a low
 * rate does not help soon slows only itself.
 *
 * <p>Half of the bytes go to the oldest publishes, and half to the smallest. So a quiet seeder does
 * not wait behind the queues of busy ones, and those get on too. Any thread may call it.
 */
final class PublishPacer {
  /** About half of what one thread writes of a feed of machine code. */
  static final long USUAL_BYTES_PER_S = 4 << 20;

  static final long LEAST_BYTES_PER_S = 2 << 20;

  /** What a request costs a node beside its content. */
  private static final long REQUEST_BYTES = 4 << 10;

  /** A few such publishes in each beat wait for nothing, so a burst holds up no quiet seeder. */
  private static final long SMALL_BYTES = 16 << 10;

  private static final int SMALL_PER_BEAT = 8;

  /** A client waits twice as long before it gives up on its own. */
  private static final long LONGEST_WAIT_MS = 1_000;

  /** A publish that took so long to arrive has been paced by its link, and is dear to repeat. */
  private static final long SLOW_UPLOAD_MS = 2_000;

  /** Waiting publishes must leave polls and peers their share of the memory for requests. */
  private static final long MOST_WAITING_BYTES = 24 << 20;

  /** Half of what a seeder that exits waits for the cache. */
  private static final long LONG_SLOWDOWN_MS = 10_000;

  private static final double BURST_S = 0.25;
  private static final double FALL_PER_BEAT = 0.85;
  private static final double GROWTH_PER_BEAT = 1.03;

  /** A rate that goes unused is no longer known to be safe. */
  private static final double DECAY_PER_BEAT = 0.99;

  private record Waiting(long bytes, long sinceMs, long number, Runnable admit, Runnable refuse) {}

  private final FeedLag lag;
  private final LongSupplier clockMs;
  private final NavigableSet<Waiting> waiting = new TreeSet<>(comparingLong(Waiting::number));
  private final NavigableSet<Waiting> bySize =
      new TreeSet<>(comparingLong(Waiting::bytes).thenComparingLong(Waiting::number));
  private final AtomicLong numbers = new AtomicLong();

  /** How many more bytes have gone to the oldest than to the smallest. */
  private long leadOfTheOldest;

  private double bytesPerS = USUAL_BYTES_PER_S;
  private double creditBytes = BURST_S * USUAL_BYTES_PER_S;
  private long filledAtMs;
  private long usualAtMs;
  private long waitingBytes;

  /** Of the publishes that are admitted and have yet to reach the store. */
  private long promisedBytes;

  private long storedBytes = Long.MAX_VALUE;
  private int smallLeft = SMALL_PER_BEAT;
  private int unanswered;

  PublishPacer(FeedLag lag, LongSupplier clockMs) {
    this.lag = lag;
    this.clockMs = clockMs;
    filledAtMs = clockMs.getAsLong();
    usualAtMs = filledAtMs;
  }

  /**
   * Runs one of the two, now or later. For each that it admits, call {@link #noteStore} with its
   * bytes, and {@link #answered}.
   */
  void submit(long bytes, long uploadMs, Runnable admit, Runnable refuse) {
    enqueue(
            new Waiting(bytes, clockMs.getAsLong(), numbers.incrementAndGet(), admit, refuse),
            uploadMs)
        .run();
  }

  private synchronized Runnable enqueue(Waiting publish, long uploadMs) {
    if (uploadMs >= SLOW_UPLOAD_MS) {
      return admit(publish);
    } else if (publish.bytes <= SMALL_BYTES && smallLeft > 0) {
      smallLeft--;
      return admit(publish);
    }
    waitingBytes += publish.bytes;
    waiting.add(publish);
    bySize.add(publish);
    return waitingBytes > MOST_WAITING_BYTES ? take(bySize.last()).refuse : this::admitDue;
  }

  /** Takes the store's size, and the bytes of an admitted publish if it has just dealt with one. */
  void noteStore(long itsBytes, long publishBytes) {
    synchronized (this) {
      promisedBytes -= publishBytes;
      charge(Math.max(0, itsBytes - storedBytes));
      storedBytes = itsBytes;
    }
    admitDue();
  }

  void answered() {
    synchronized (this) {
      unanswered--;
    }
    admitDue();
  }

  /** Call every {@link Service#BEAT_MS}. */
  void beat() {
    adjust();
    admitDue();
    takeOverdue().forEach(Runnable::run);
  }

  synchronized long bytesPerSecond() {
    return (long) bytesPerS;
  }

  private synchronized void adjust() {
    smallLeft = SMALL_PER_BEAT;
    if (!waiting.isEmpty()) {
      lag.noteHeldPublish(waiting.first().sinceMs);
    }
    if (bytesPerS >= USUAL_BYTES_PER_S) {
      usualAtMs = clockMs.getAsLong();
    } else if (clockMs.getAsLong() - usualAtMs >= LONG_SLOWDOWN_MS) {
      lag.noteLongSlowdown();
    }
    if (lag.isLateAnywhere()) {
      bytesPerS = Math.max(LEAST_BYTES_PER_S, bytesPerS * FALL_PER_BEAT);
    } else if (!waiting.isEmpty() || bytesPerS < USUAL_BYTES_PER_S) {
      bytesPerS *= GROWTH_PER_BEAT;
    } else if (creditBytes > BURST_S * bytesPerS / 2) {
      bytesPerS = Math.max(USUAL_BYTES_PER_S, bytesPerS * DECAY_PER_BEAT);
    }
  }

  /** A debt is paid within a second, however much has come. */
  private void charge(long bytes) {
    fill();
    creditBytes = Math.max(creditBytes - bytes, -bytesPerS);
  }

  private void fill() {
    long nowMs = clockMs.getAsLong();
    creditBytes =
        Math.min(creditBytes + bytesPerS * (nowMs - filledAtMs) / 1_000, BURST_S * bytesPerS);
    filledAtMs = nowMs;
  }

  private Runnable admit(Waiting publish) {
    charge(REQUEST_BYTES);
    promisedBytes += publish.bytes;
    unanswered++;
    return publish.admit;
  }

  private void admitDue() {
    List<Runnable> due = new ArrayList<>();
    synchronized (this) {
      fill();
      while (!waiting.isEmpty() && (creditBytes > promisedBytes || isAlone())) {
        due.add(admit(takeNext()));
      }
    }
    due.forEach(Runnable::run);
  }

  private synchronized List<Runnable> takeOverdue() {
    List<Runnable> overdue = new ArrayList<>();
    while (!waiting.isEmpty() && clockMs.getAsLong() - waiting.first().sinceMs >= LONGEST_WAIT_MS) {
      overdue.add(take(waiting.first()).refuse);
    }
    return overdue;
  }

  private Waiting takeNext() {
    boolean isSmallestsTurn = leadOfTheOldest >= bySize.first().bytes;
    Waiting next = take(isSmallestsTurn ? bySize.first() : waiting.first());
    leadOfTheOldest += isSmallestsTurn ? -next.bytes : next.bytes;
    return next;
  }

  private Waiting take(Waiting publish) {
    waitingBytes -= publish.bytes;
    waiting.remove(publish);
    bySize.remove(publish);
    return publish;
  }

  /** A lone publisher, such as one that exits, waits only while feeds are late. */
  private boolean isAlone() {
    return unanswered == 0 && waiting.size() == 1 && !lag.isLateAnywhere();
  }
}
