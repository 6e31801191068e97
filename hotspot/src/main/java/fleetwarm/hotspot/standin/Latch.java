package fleetwarm.hotspot.standin;

import java.util.concurrent.TimeUnit;

/** Lets threads wait until it has been counted down to 0. */
public final class Latch {
  private int count;

  public Latch(int count) {
    this.count = count;
  }

  public synchronized void countDown() {
    count = Math.max(0, count - 1);
    notifyAll();
  }

  public void await() throws InterruptedException {
    var unused = await(Long.MAX_VALUE, TimeUnit.NANOSECONDS);
  }

  /** Returns false if the time runs out first. */
  public synchronized boolean await(long timeout, TimeUnit unit) throws InterruptedException {
    long deadlineNs = System.nanoTime() + unit.toNanos(timeout);
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
    for (long leftNs; count > 0 && (leftNs = deadlineNs - System.nanoTime()) > 0; ) {
      TimeUnit.NANOSECONDS.timedWait(this, leftNs);
    }
    return count == 0;
  }
}
