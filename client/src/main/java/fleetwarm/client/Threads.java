package fleetwarm.client;

import java.util.concurrent.locks.LockSupport;

/**
 * How the client's threads start and wait. They live in somebody else's process, whose interrupts
 * and full heap are not meant for them: only closing the client ends one.
 */
final class Threads {
  static {
    // Finding the class takes heap, which may be gone by the first pause.
    LockSupport.parkNanos(0);
  }

  private Threads() {}

  /** Throws {@link OutOfMemoryError} if the process may have no more threads. */
  static Thread start(String job, Runnable body) {
    Thread thread = new Thread(body, "fleetwarm-" + job);
    thread.setDaemon(true);
    thread.start();
    return thread;
  }

  /** Like {@link Object#wait(long)}, which may return early too. */
  @SuppressWarnings("WaitNotInLoop")
  static void await(Object lock, long ms) {
    try {
      lock.wait(ms);
    } catch (InterruptedException | OutOfMemoryError notForUs) {
      // An interrupt that finds the heap full comes as the latter.
    }
  }

  /** An interrupt only cuts it short. Unlike {@link Thread#sleep(long)}, it takes no heap. */
  static void sleep(long ms) {
    LockSupport.parkNanos(ms * 1_000_000);
    var unused = Thread.interrupted();
  }
}
