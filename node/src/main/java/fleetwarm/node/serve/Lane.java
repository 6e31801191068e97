package fleetwarm.node.serve;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Hands tasks to a thread one at a time, so that its other work waits for one of them at most. Any
 * thread may call it.
 */
final class Lane implements Executor {
  private final Executor thread;
  private final Queue<Runnable> waiting = new ConcurrentLinkedQueue<>();
  private final AtomicInteger count = new AtomicInteger();

  Lane(Executor thread) {
    this.thread = thread;
  }

  @Override
  public void execute(Runnable task) {
    waiting.add(task);
    if (count.getAndIncrement() == 0) {
      thread.execute(this::runNext);
    }
  }

  private void runNext() {
    waiting.remove().run();
    if (count.decrementAndGet() > 0) {
      thread.execute(this::runNext);
    }
  }
}
