package fleetwarm.node.serve;

import fleetwarm.node.replica.FeedLag;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.LongSupplier;

/**
 * Lets publishes in no faster than the feeds of all nodes can bring them to their followers, so
 * that overload delays a save and not a saved entry.
 *
 * <p>It is a bucket of bytes. Its rate falls quickly while any node's feeds are late, and grows
 * slowly while they are not and the bucket runs low. It never falls below a floor, so a sick node
 * cannot stop saves. Any thread may call it.
 */
final class PublishPacer {
  /** About what one thread writes of a feed of machine code. */
  static final long USUAL_BYTES_PER_S = 8 << 20;

  static final long LEAST_BYTES_PER_S = 2 << 20;

  /** What a request costs a node beside its content. */
  private static final long REQUEST_BYTES = 4 << 10;

  /** A client waits twice as long before it gives up on its own. */
  private static final long LONGEST_WAIT_MS = 1_000;

  /** Waiting publishes must leave polls and peers their share of the memory for requests. */
  private static final long MOST_WAITING_BYTES = 24 << 20;

  private static final double BURST_S = 0.25;
  private static final double FALL_PER_BEAT = 0.9;
  private static final double GROWTH_PER_BEAT = 1.03;

  /** A small publish passes larger ones that came a little earlier, so none waits for ever. */
  private static final long PASSED_BYTES_PER_MS = 2 << 10;

  private record Waiting(long bytes, long sinceMs, Runnable admit, Runnable refuse) {
    long placeMs() {
      return sinceMs + Math.min(bytes / PASSED_BYTES_PER_MS, LONGEST_WAIT_MS / 2);
    }
  }

  private final FeedLag lag;
  private final LongSupplier clockMs;
  private final Queue<Waiting> waiting =
      new PriorityQueue<>(Comparator.comparingLong(Waiting::placeMs));
  private double bytesPerS = USUAL_BYTES_PER_S;
  private double creditBytes = BURST_S * USUAL_BYTES_PER_S;
  private long filledAtMs;
  private long waitingBytes;
  private int unanswered;

  PublishPacer(FeedLag lag, LongSupplier clockMs) {
    this.lag = lag;
    this.clockMs = clockMs;
    filledAtMs = clockMs.getAsLong();
  }

  /** Runs one of the two, now or later. Once it has admitted a publish, call {@link #answered}. */
  void submit(long bytes, Runnable admit, Runnable refuse) {
    if (enqueue(new Waiting(bytes, clockMs.getAsLong(), admit, refuse))) {
      takeDue().forEach(Runnable::run);
    } else {
      refuse.run();
    }
  }

  private synchronized boolean enqueue(Waiting publish) {
    if (waitingBytes + publish.bytes > MOST_WAITING_BYTES) {
      return false;
    }
    waitingBytes += publish.bytes;
    return waiting.add(publish);
  }

  /** Gives back what a publish has not added to the store, as when it was sent again. */
  synchronized void refund(long bytes) {
    creditBytes += bytes;
  }

  void answered() {
    synchronized (this) {
      unanswered--;
    }
    takeDue().forEach(Runnable::run);
  }

  /** Call every {@link Service#BEAT_MS}. */
  void beat() {
    adjust();
    takeDue().forEach(Runnable::run);
    takeOverdue().forEach(Runnable::run);
  }

  synchronized long bytesPerSecond() {
    return (long) bytesPerS;
  }

  private synchronized void adjust() {
    boolean runsLow = creditBytes < BURST_S * bytesPerS / 2;
    if (lag.isLateAnywhere()) {
      bytesPerS = Math.max(LEAST_BYTES_PER_S, bytesPerS * FALL_PER_BEAT);
    } else if (runsLow || bytesPerS < USUAL_BYTES_PER_S) {
      bytesPerS *= GROWTH_PER_BEAT;
    } else {
      bytesPerS = Math.max(USUAL_BYTES_PER_S, bytesPerS / GROWTH_PER_BEAT);
    }
  }

  private synchronized List<Runnable> takeDue() {
    long nowMs = clockMs.getAsLong();
    double burstBytes = BURST_S * bytesPerS;
    creditBytes = Math.min(creditBytes + bytesPerS * (nowMs - filledAtMs) / 1_000, burstBytes);
    filledAtMs = nowMs;
    List<Runnable> due = new ArrayList<>();
    while (!waiting.isEmpty() && (creditBytes > 0 || isAlone())) {
      Waiting next = waiting.remove();
      creditBytes = Math.max(creditBytes, 0) - Math.min(next.bytes + REQUEST_BYTES, bytesPerS);
      waitingBytes -= next.bytes;
      unanswered++;
      due.add(next.admit);
    }
    return due;
  }

  private synchronized List<Runnable> takeOverdue() {
    long longAgoMs = clockMs.getAsLong() - LONGEST_WAIT_MS;
    List<Waiting> overdue = waiting.stream().filter(each -> each.sinceMs <= longAgoMs).toList();
    waiting.removeIf(each -> each.sinceMs <= longAgoMs);
    waitingBytes -= overdue.stream().mapToLong(Waiting::bytes).sum();
    return overdue.stream().map(Waiting::refuse).toList();
  }

  /** A lone publisher, such as one that exits, waits only after feeds have been late. */
  private boolean isAlone() {
    return unanswered == 0 && waiting.size() == 1 && bytesPerS >= USUAL_BYTES_PER_S;
  }
}
