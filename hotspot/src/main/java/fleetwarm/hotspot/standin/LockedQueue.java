package fleetwarm.hotspot.standin;

import java.util.AbstractCollection;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A queue without a limit. If the heap is full, adding fails and changes nothing. */
public final class LockedQueue<E> extends AbstractCollection<E> implements Queue<E> {
  private int capacity = 16;
  private ArrayDeque<E> elements = new ArrayDeque<>(capacity);

  @Override
  public synchronized boolean add(E element) {
    if (elements.size() == capacity) {
      // An ArrayDeque that fails to grow by itself loses all its elements.
      ArrayDeque<E> larger = new ArrayDeque<>(2 * capacity);
      while (!elements.isEmpty()) {
        larger.add(elements.remove());
      }
      elements = larger;
      capacity *= 2;
    }
    notifyAll();
    return elements.add(element);
  }

  @Override
  public boolean offer(E element) {
    return add(element);
  }

  @Override
  public synchronized @Nullable E poll() {
    return elements.poll();
  }

  public synchronized @Nullable E poll(long timeout, TimeUnit unit) throws InterruptedException {
    long deadlineNs = System.nanoTime() + unit.toNanos(timeout);
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
    for (long leftNs; elements.isEmpty() && (leftNs = deadlineNs - System.nanoTime()) > 0; ) {
      TimeUnit.NANOSECONDS.timedWait(this, leftNs);
    }
    return elements.poll();
  }

  @Override
  public synchronized E remove() {
    return elements.remove();
  }

  @Override
  public synchronized @Nullable E peek() {
    return elements.peek();
  }

  @Override
  public synchronized E element() {
    return elements.element();
  }

  @Override
  public synchronized int size() {
    return elements.size();
  }

  /** Not supported, as the JDK's would show later changes. */
  @Override
  public Iterator<E> iterator() {
    throw new UnsupportedOperationException("the agent's queues cannot be iterated");
  }
}
