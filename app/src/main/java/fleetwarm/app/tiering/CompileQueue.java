package fleetwarm.app.tiering;

import java.util.Comparator;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The compiles that are asked for. Each call takes logarithmic time. Any thread may call it. */
final class CompileQueue {
  /** Those whose turn had not come when the compiler last looked, the earliest first. */
  private final TreeSet<CompileRequest> waiting = new TreeSet<>(new ByTurn());

  private final TreeSet<CompileRequest> ready = new TreeSet<>();

  synchronized void add(CompileRequest request) {
    waiting.add(request);
    notifyAll();
  }

  /** Returns false if the compiler has taken the request. */
  synchronized boolean cancel(CompileRequest request) {
    return waiting.remove(request) || ready.remove(request);
  }

  /** Swaps a request for another in one step, unless the compiler has taken it. */
  synchronized boolean replace(CompileRequest request, CompileRequest next) {
    boolean queued = cancel(request);
    if (queued) {
      add(next);
    }
    return queued;
  }

  synchronized int size() {
    return waiting.size() + ready.size();
  }

  /** Waits for the most urgent request whose turn has come. Returns null if nothing is queued. */
  synchronized @Nullable CompileRequest take() throws InterruptedException {
    CompileRequest request = poll(System.nanoTime());
    while (request == null && !waiting.isEmpty()) {
      TimeUnit.NANOSECONDS.timedWait(
          this, waiting.first().turn().notBeforeNs() - System.nanoTime());
      request = poll(System.nanoTime());
    }
    return request;
  }

  synchronized @Nullable CompileRequest poll(long nowNs) {
    while (!waiting.isEmpty() && nowNs - waiting.first().turn().notBeforeNs() >= 0) {
      ready.add(waiting.pollFirst());
    }
    return ready.pollFirst();
  }

  private static final class ByTurn implements Comparator<CompileRequest> {
    @Override
    public int compare(CompileRequest one, CompileRequest other) {
      int order = Long.signum(one.turn().notBeforeNs() - other.turn().notBeforeNs());
      return order != 0 ? order : Long.compare(one.serial(), other.serial());
    }
  }
}
