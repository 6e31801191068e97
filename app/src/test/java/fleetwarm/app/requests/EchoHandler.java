package fleetwarm.app.requests;

import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * Answers a request with itself in brackets, slowly if it is "sleep MS" and a million times if it
 * starts with "many", and works off {@code slices}.
 */
public final class EchoHandler implements Handler {
  public final AtomicInteger slices = new AtomicInteger();

  @Override
  public String handle(String request) {
    if (request.startsWith("sleep ")) {
      long endNs = System.nanoTime() + Long.parseLong(request.substring(6)) * 1_000_000;
      while (System.nanoTime() < endNs) {
        LockSupport.parkNanos(endNs - System.nanoTime());
      }
    }
    return ("[" + request + "]").repeat(request.startsWith("many") ? 1_000_000 : 1);
  }

  @Override
  public boolean work() {
    return slices.updateAndGet(left -> Math.max(0, left - 1)) > 0;
  }

  @Override
  public Map<String, Long> statistics() {
    return Map.of(
        "waiting", 3L, "publishes_spooled", 4L, "compile_cpu_ms", 1500L, "rejected_malformed", 2L);
  }

  @Override
  public byte[] explain(byte[] sealedQuestion) throws Refusal {
    throw new Refusal("no key");
  }

  /** Gives an idle loop work, and returns once it is done. */
  public void giveWork(RequestLoop loop) throws InterruptedException {
    slices.set(5);
    loop.wake();
    while (slices.get() > 0) {
      Thread.sleep(1);
    }
  }
}
