package fleetwarm.lab.support;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;

/** Work on a thread of its own, whose failure is thrown to whoever waits for it. */
public final class Background<T> {
  private final FutureTask<T> task;
  private final Thread thread;

  public Background(String name, Callable<T> work) {
    task = new FutureTask<>(work);
    thread = new Thread(task, name);
    thread.setDaemon(true);
    thread.start();
  }

  /** Throws the first failure only once all have ended. */
  public static <T> List<T> awaitAll(List<Background<T>> all)
      throws IOException, InterruptedException {
    for (Background<T> one : all) {
      one.thread.join();
    }
    List<T> results = new ArrayList<>();
    for (Background<T> one : all) {
      results.add(one.await());
    }
    return results;
  }

  /** Waits until it ends or {@link System#nanoTime} is there, and tells whether it has ended. */
  public boolean endsBy(long deadlineNs) throws InterruptedException {
    TimeUnit.NANOSECONDS.timedJoin(thread, deadlineNs - System.nanoTime());
    return task.isDone();
  }

  public T await() throws IOException, InterruptedException {
    try {
      return task.get();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof RuntimeException failure) {
        throw failure;
      }
      throw new IOException(e.getCause());
    }
  }
}
