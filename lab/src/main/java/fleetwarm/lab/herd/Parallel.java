package fleetwarm.lab.herd;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs a job on so many threads, and waits for all of them. */
final class Parallel {
  interface Job {
    void run(int worker) throws Exception;
  }

  private Parallel() {}

  static void run(int workers, Job job) throws InterruptedException, ExecutionException {
    ExecutorService pool = Executors.newCachedThreadPool();
    try {
      List<Future<?>> results = new ArrayList<>();
      for (int i = 0; i < workers; i++) {
        int worker = i;
        results.add(
            pool.submit(
                () -> {
                  job.run(worker);
                  return worker;
                }));
      }
      for (Future<?> result : results) {
        result.get();
      }
    } finally {
      pool.shutdownNow();
    }
  }
}
