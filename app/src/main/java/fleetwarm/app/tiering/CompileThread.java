package fleetwarm.app.tiering;

import java.lang.management.ManagementFactory;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * The thread that compiles. It starts with its first task, which a warm instance may never have.
 */
final class CompileThread extends Thread implements Executor {
  private static final long STACK_BYTES = 16L << 20;

  private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
  private volatile boolean started;

  CompileThread() {
    super(null, null, "fleetwarm-compiler", STACK_BYTES);
    setDaemon(true);
  }

  /** Guest thread only. */
  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (!started) {
      start();
      started = true;
    }
  }

  @Override
  public void run() {
    try {
      while (true) {
        try {
          tasks.take().run();
        } catch (OutOfMemoryError e) {
          // The guest has filled the heap, and hears of it. One unit stays interpreted.
        }
      }
    } catch (InterruptedException e) {
      interrupt();
    }
  }

  long cpuNanos() {
    return started ? ManagementFactory.getThreadMXBean().getThreadCpuTime(getId()) : 0;
  }
}
