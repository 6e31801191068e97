package fleetwarm.app.tiering;

import fleetwarm.optimizer.Optimizer;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** Each run compiles one request of the queue, and leaves the result for the guest thread. */
final class Compiler implements Runnable {
  /** The result is null if there is no code. */
  record Done(CompileRequest request, Optimizer.@Nullable Result result) {}

  final CompileQueue queue = new CompileQueue();
  final Queue<Done> done = new ConcurrentLinkedQueue<>();

  private final Optimizer optimizer;
  private final Runnable wake;
  private long compiled;
  private long claimsMade;
  private long failed;

  Compiler(Optimizer optimizer, Runnable wake) {
    this.optimizer = optimizer;
    this.wake = wake;
  }

  @Override
  public void run() {
    try {
      CompileRequest request = queue.take();
      if (request != null) {
        Optimizer.Result result = compile(request);
        count(result);
        done.add(new Done(request, result));
        wake.run();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private Optimizer.@Nullable Result compile(CompileRequest request) {
    try {
      return optimizer.compile(request.routine(), request.loopPc(), request.bets());
    } catch (RuntimeException e) {
      // Bytecode that no verifier has seen. The interpreter reports it if it matters.
      return null;
    }
  }

  private synchronized void count(Optimizer.@Nullable Result result) {
    if (result == null) {
      failed++;
    } else {
      compiled++;
      claimsMade += result.claims().size();
    }
  }

  synchronized void addStatistics(Map<String, Number> statistics) {
    statistics.put("compiled_locally", compiled);
    statistics.put("claims_made", claimsMade);
    statistics.put("compiles_failed", failed);
    statistics.put("compiles_queued", queue.size());
  }
}
