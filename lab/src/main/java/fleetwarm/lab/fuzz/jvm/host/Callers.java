package fleetwarm.lab.fuzz.jvm.host;

import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Runs each request on a virtual or a platform thread, by turns, and ends a JVM that hangs. */
public final class Callers {
  private static final long PATIENCE_S = 120;
  private static final int STATUS_IF_HUNG = 4;

  private final Executor platform = Executors.newSingleThreadExecutor(Callers::daemon);
  private final Executor virtual;
  private int requests;

  /** This class is compiled for JDK 17, which has no virtual threads. */
  Callers() throws ReflectiveOperationException {
    virtual = (Executor) Executors.class.getMethod("newVirtualThreadPerTaskExecutor").invoke(null);
  }

  static boolean isVirtual() {
    return Thread.currentThread().getClass().getName().equals("java.lang.VirtualThread");
  }

  void run(Callable<?> request) throws InterruptedException, ExecutionException {
    FutureTask<?> task = new FutureTask<>(request);
    // Not every other one, or a program's place in the batch would decide.
    (Integer.bitCount(requests++) % 2 == 0 ? virtual : platform).execute(task);
    try {
      task.get(PATIENCE_S, TimeUnit.SECONDS);
    } catch (TimeoutException e) {
      Thread.getAllStackTraces()
          .forEach((thread, frames) -> System.err.println(thread + " " + List.of(frames)));
      Runtime.getRuntime().halt(STATUS_IF_HUNG);
    }
  }

  private static Thread daemon(Runnable work) {
    Thread thread = new Thread(work, "caller");
    thread.setDaemon(true);
    return thread;
  }
}
