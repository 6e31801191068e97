package fleetwarm.hotspot.receiver;

import fleetwarm.hotspot.install.RunningCode;
import fleetwarm.hotspot.machine.CpuTime;
import java.util.Map;

/**
 * Tells how many methods run shared code now, and how many the JVM's own. A count passes over the
 * whole code cache, so a large one is counted less often.
 */
public final class CodeGauge {
  public static final String SHARED = "running_shared";
  public static final String LOCAL = "running_local";

  /** Counting takes one part in so many of a core. */
  private static final int SHARE_DIVISOR = 2_000;

  private static final long LONGEST_PAUSE_NS = 10_000_000_000L;

  private RunningCode.Count count = new RunningCode.Count(0, 0);
  private long installsAtCount;
  private long dueNs = System.nanoTime();

  CodeGauge() {}

  /** Is given the number of installs so far. While those outgrow the last count, it counts anew. */
  void addTo(Map<String, Number> statistics, long installs) {
    if (System.nanoTime() - dueNs >= 0 || installs - installsAtCount > count.shared()) {
      long startNs = CpuTime.ofThreadNs();
      count = RunningCode.count();
      long pauseNs = SHARE_DIVISOR * (CpuTime.ofThreadNs() - startNs);
      dueNs = System.nanoTime() + Math.min(pauseNs, LONGEST_PAUSE_NS);
      installsAtCount = installs;
    }
    statistics.put(SHARED, count.shared());
    statistics.put(LOCAL, count.local());
  }

  /** Has the next sample count anew. */
  void expire() {
    dueNs = System.nanoTime();
  }
}
