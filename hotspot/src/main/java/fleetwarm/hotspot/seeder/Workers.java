package fleetwarm.hotspot.seeder;

import fleetwarm.hotspot.graal.Graal;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The threads that run Graal. Only the gate's thread may call this. */
final class Workers {
  /** Graal works in the service's heap, and may need this much for one method. */
  private static final long HEAP_PER_THREAD = 192 << 20;

  private static final long STACK_BYTES = 16 << 20;

  /** A compile's end: its code, or else why there is none. */
  record Done(Job job, Graal.@Nullable Result code, @Nullable Throwable failure, long cpuNs) {}

  private final int threads =
      Math.clamp(
          Runtime.getRuntime().maxMemory() / HEAP_PER_THREAD,
          1,
          Math.max(1, Runtime.getRuntime().availableProcessors() - 1));
  private final ExecutorService pool =
      Executors.newFixedThreadPool(
          threads,
          Thread.ofPlatform()
              .name("fleetwarm-graal-", 0)
              .daemon()
              .stackSize(STACK_BYTES)
              .factory());
  private final Queue<Done> done = new ConcurrentLinkedQueue<>();
  private final FutureTask<Graal> graal;
  private final Runnable wake;
  private int running;
  private int compiled;
  private long cpuNs;

  /** The compiler is made when it is first needed, so that it leaves the service's start alone. */
  Workers(Callable<Graal> compiler, Runnable wake) {
    graal = new FutureTask<>(compiler);
    this.wake = wake;
  }

  /** Enough are queued to keep the threads busy while the gate's thread does other things. */
  boolean hasRoom() {
    return running < 16 * threads;
  }

  boolean isBusy() {
    return running > 0;
  }

  void start(Job job, Predicate<Class<?>> isEarly) {
    running++;
    pool.execute(
        () -> {
          done.add(compile(job, isEarly));
          wake.run();
        });
  }

  private Done compile(Job job, Predicate<Class<?>> isEarly) {
    java.lang.management.ThreadMXBean clock =
        java.lang.management.ManagementFactory.getThreadMXBean();
    long startNs = clock.getCurrentThreadCpuTime();
    try {
      graal.run();
      Graal.Result code = graal.get().compile(job.watched.method, isEarly);
      return new Done(job, code, null, clock.getCurrentThreadCpuTime() - startNs);
    } catch (Throwable e) {
      return new Done(job, null, e, clock.getCurrentThreadCpuTime() - startNs);
    }
  }

  @Nullable Done poll() {
    Done next = done.poll();
    if (next != null) {
      running--;
      cpuNs += next.cpuNs;
      compiled += next.code == null ? 0 : 1;
    }
    return next;
  }

  int compiled() {
    return compiled;
  }

  long cpuNs() {
    return cpuNs;
  }
}
