package fleetwarm.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import fleetwarm.node.disk.Waits;
import fleetwarm.node.replica.Members;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;

/**
 * The threads of a node. The first task that throws is the node's failure, and no task runs after
 * it: a node that may be wrong about its disk must not answer.
 */
final class Threads {
  private static final long STOP_TIMEOUT_MS = Waits.LIMIT_SECONDS * 1_000L;
  private static final int CORES = Runtime.getRuntime().availableProcessors();
  private static final int POOL_SIZE = Math.max(2, Math.min(CORES, 4));

  final CompletableFuture<Throwable> failure = new CompletableFuture<>();

  /** Half of the cores, so that each has several requests to handle when it wakes. */
  final EventLoopGroup serverLoops = loops("server", Math.max(2, Math.min(CORES / 2, 8)));

  /** Apart from the server's, so that a herd delays neither its own pulls nor its peers'. */
  final EventLoopGroup peerLoop = loops("peers", 1);

  private final ScheduledExecutorService replicaPool = scheduler("replica");
  private final ExecutorService workerPool = pool("worker", POOL_SIZE);
  private final ExecutorService bulkPool = pool("bulk", POOL_SIZE);
  private final ExecutorService pressPool = pool("press", POOL_SIZE);
  private final ExecutorService lookupPool = pool("lookup", Members.MAX_COUNT);
  private final ExecutorService errandPool = pool("errand", 1);
  private final ScheduledExecutorService timer = scheduler("timer");
  private final ScheduledExecutorService watchdog = scheduler("watchdog");
  private final ScheduledExecutorService checker = scheduler("checker");
  private volatile boolean stopped;

  final Executor replica = guarded(replicaPool);
  final Executor workers = guarded(workerPool);
  final Executor bulk = guarded(bulkPool);
  final Executor presses = guarded(pressPool);
  final Executor lookups = guarded(lookupPool);

  /** For work that calls the cluster as a tool would. A stop interrupts it. */
  final Executor errands = guarded(errandPool);

  private static EventLoopGroup loops(String name, int count) {
    return new MultiThreadIoEventLoopGroup(
        count, new DefaultThreadFactory(name, true), NioIoHandler.newFactory());
  }

  private static ExecutorService pool(String name, int count) {
    return new ThreadPoolExecutor(
        count,
        count,
        0,
        MILLISECONDS,
        new LinkedBlockingQueue<>(),
        new DefaultThreadFactory(name, true),
        new ThreadPoolExecutor.DiscardPolicy());
  }

  /** Tasks without a delay run in the order in which they were handed over. */
  private static ScheduledExecutorService scheduler(String name) {
    return new ScheduledThreadPoolExecutor(
        1, new DefaultThreadFactory(name, true), new ThreadPoolExecutor.DiscardPolicy());
  }

  private Executor guarded(ExecutorService pool) {
    return task -> pool.execute(() -> run(task));
  }

  private void run(Runnable task) {
    try {
      if (!stopped) {
        task.run();
      }
    } catch (RuntimeException | Error e) {
      fail(e);
    }
  }

  void fail(Throwable cause) {
    if (!stopped) {
      stopped = true;
      failure.complete(cause);
    }
  }

  void every(long periodMs, Runnable task) {
    var unused = timer.scheduleWithFixedDelay(() -> run(task), 0, periodMs, MILLISECONDS);
  }

  /** On a thread that never waits for the disk. */
  void watchEvery(long periodMs, Runnable task) {
    var unused = watchdog.scheduleWithFixedDelay(() -> run(task), 0, periodMs, MILLISECONDS);
  }

  /** On a thread that holds up nothing while it waits for the disk. */
  void checkEvery(long periodMs, Runnable task) {
    var unused = checker.scheduleWithFixedDelay(() -> run(task), 0, periodMs, MILLISECONDS);
  }

  void onReplicaEvery(long periodMs, Runnable task) {
    var unused = replicaPool.scheduleWithFixedDelay(() -> run(task), 0, periodMs, MILLISECONDS);
  }

  /** Returns whether all threads that could touch the disk have ended. */
  boolean stop() throws InterruptedException {
    stopped = true;
    lookupPool.shutdown();
    errandPool.shutdownNow();
    boolean ended = true;
    for (EventLoopGroup loops : List.of(serverLoops, peerLoop)) {
      ended &= loops.shutdownGracefully(0, STOP_TIMEOUT_MS, MILLISECONDS).await(STOP_TIMEOUT_MS);
    }
    for (ExecutorService pool :
        List.of(watchdog, timer, checker, replicaPool, workerPool, bulkPool, pressPool)) {
      pool.shutdown();
      ended &= pool.awaitTermination(STOP_TIMEOUT_MS, MILLISECONDS);
    }
    return ended;
  }
}
