package fleetwarm.lab.faults;

import fleetwarm.lab.measure.Cache;
import fleetwarm.lab.support.LabException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/** Waits for repaired nodes, for as long as a node may take to come back by itself. */
final class Comeback {
  private static final int LIMIT_S = 90;
  private static final int POLL_MS = 50;

  private Comeback() {}

  /** {@code isBack} gets a node's address. Throws at the limit, or once a node is not running. */
  static void await(
      Cache cache, List<Integer> awaited, Predicate<String> isBack, IntPredicate isRunning)
      throws InterruptedException {
    long deadlineNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(LIMIT_S);
    String[] addresses = cache.addresses().split(",");
    for (int node : awaited) {
      while (!isBack.test(addresses[node])) {
        if (!isRunning.test(node) || System.nanoTime() - deadlineNs > 0) {
          throw new LabException("node " + node + " did not come back");
        }
        Thread.sleep(POLL_MS);
      }
    }
  }
}
