package fleetwarm.app.requests;

import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/** Answers a request with itself in brackets, and works off {@code slices}. */
public final class EchoHandler implements Handler {
  public final AtomicInteger slices = new AtomicInteger();

  @Override
  public String handle(String request) {
    return "[" + request + "]";
  }

  @Override
  public boolean work() {
    return slices.updateAndGet(left -> Math.max(0, left - 1)) > 0;
  }

  @Override
  public Map<String, Long> statistics() {
    return Map.of("waiting", 3L, "compile_cpu_ms", 1500L, "rejected_malformed", 2L);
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
