package fleetwarm.node.serve;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Hands tasks to some threads a few at a time, so that their other work waits for so many of them
 * at most. The tasks begin in their order. Any thread may call it.
 */
final class Lane implements Executor {
  private final Executor threads;
  private final int width;
  private final Queue<Runnable> waiting = new ConcurrentLinkedQueue<>();
  private final AtomicInteger count = new AtomicInteger();

  Lane(Executor threads, int width) {
    this.threads = threads;
    this.width = width;
  }

  @Override
  public void execute(Runnable task) {
    waiting.add(task);
    if (count.getAndIncrement() < width) {
      threads.execute(this::runNext);
    }
  }

  private void runNext() {
    waiting.remove().run();
    if (count.decrementAndGet() >= width) {
      threads.execute(this::runNext);
    }
  }
}
