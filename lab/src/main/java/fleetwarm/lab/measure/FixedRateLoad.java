package fleetwarm.lab.measure;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import fleetwarm.lab.net.HttpCaller;
import fleetwarm.lab.services.Workload;
import fleetwarm.lab.support.LabException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;

/**
 * Sends a workload to {@code serve} on a timetable, whether or not earlier requests have been
 * answered, and times each from when it was due. So a pause counts against every request that it
 * holds up. One pipelined connection keeps the requests in order, so that all can be checked.
 */
public final class FixedRateLoad {

  private static final int SILENCE_TIMEOUT_MS = 60_000;

  private final Workload workload;
  private final double requestsASecond;
  private final int count;

  public FixedRateLoad(Workload workload, double requestsASecond, double seconds) {
    this.workload = workload;
    this.requestsASecond = requestsASecond;
    this.count = (int) (requestsASecond * seconds);
  }

  /** Returns each request's latency in milliseconds. */
  public double[] run(String address) throws IOException, InterruptedException {
    HttpCaller caller = HttpCaller.connect(address).join();
    AnswerCheck check = AnswerCheck.of(workload);
    Iterator<String> lines = workload.requests().lines();
    double[] latenciesMs = new double[count];
    List<CompletableFuture<String>> answers = new ArrayList<>();
    long startNs = System.nanoTime();
    try {
      for (int i = 0; i < count; i++) {
        int request = i;
        while (System.nanoTime() < dueNs(startNs, i)) {
          LockSupport.parkNanos(dueNs(startNs, i) - System.nanoTime());
        }
        answers.add(
            caller
                .ask("POST", "/handle", lines.next())
                .thenApply(
                    reply -> {
                      latenciesMs[request] = (System.nanoTime() - dueNs(startNs, request)) / 1e6;
                      return reply.body();
                    }));
      }
      for (CompletableFuture<String> answer : answers) {
        byte[] line =
            (answer.get(SILENCE_TIMEOUT_MS, TimeUnit.MILLISECONDS) + "\n").getBytes(ISO_8859_1);
        Optional<String> wrong = check.findWrong(line, line.length);
        if (wrong.isPresent()) {
          throw new LabException(wrong.get());
        }
      }
      return latenciesMs;
    } catch (ExecutionException | TimeoutException e) {
      throw new IOException("a request failed", e);
    } finally {
      caller.close();
    }
  }

  private long dueNs(long startNs, int request) {
    return startNs + (long) (request * 1e9 / requestsASecond);
  }
}
