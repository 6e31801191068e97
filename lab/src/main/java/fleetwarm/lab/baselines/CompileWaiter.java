package fleetwarm.lab.baselines;

import java.lang.management.ManagementFactory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.function.Supplier;

/** A compile thread, named and sized as the product's, for which the guest can wait. */
final class CompileWaiter implements Executor, ThreadFactory {
  private static final long STACK_BYTES = 16L << 20;

  private final Executor thread = Executors.newSingleThreadExecutor(this);
  private long requested;

  @Override
  public Thread newThread(Runnable body) {
    return new Thread(null, body, "fleetwarm-compiler", STACK_BYTES);
  }

  @Override
  public void execute(Runnable task) {
    requested++;
    thread.execute(task);
  }

  long requested() {
    return requested;
  }

  /** Returns once the tasks so far are done. */
  void drain() {
    ask(() -> 0L);
  }

  long cpuNanos() {
    return ask(() -> ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime());
  }

  private long ask(Supplier<Long> question) {
    return CompletableFuture.supplyAsync(question, thread).join();
  }
}
