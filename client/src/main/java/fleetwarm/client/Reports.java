package fleetwarm.client;

import fleetwarm.protocol.Limits;
import fleetwarm.protocol.Request;
import java.util.ArrayList;
import java.util.List;

/** The sample of outcomes that waits to be reported. Any thread may call it. */
final class Reports {
  /** Outcomes wait so long for company, which also keeps them out of an instance's start. */
  private static final int DELAY_MS = 3_000;

  /**
   * The wait doubles up to this. An instance installs for minutes, and each report goes to every
   * node.
   */
  private static final int LONGEST_DELAY_MS = 48_000;

  /** The sampling that the cache last asked for. */
  volatile int oneIn = 1;

  private List<Request.Outcome> outcomes = new ArrayList<>();
  private long dueNs;
  private int delayMs = DELAY_MS;

  synchronized void sample(long variant, boolean installed) {
    if (Chance.RANDOM.nextInt(oneIn) == 0 && outcomes.size() < Limits.REPORT_OUTCOMES) {
      dueNs = outcomes.isEmpty() ? Clock.after(delayMs) : dueNs;
      outcomes.add(new Request.Outcome(variant, installed));
    }
  }

  synchronized int waitMs() {
    return outcomes.isEmpty() ? Integer.MAX_VALUE : Clock.msUntil(dueNs);
  }

  synchronized List<Request.Outcome> take() {
    List<Request.Outcome> taken = outcomes;
    outcomes = new ArrayList<>();
    delayMs = Math.min(2 * delayMs, LONGEST_DELAY_MS);
    return taken;
  }
}
