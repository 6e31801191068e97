package fleetwarm.hotspot.instance;

import java.util.LinkedHashMap;
import java.util.Map;

/** Samples an instance's statistics on the gate's thread, for the threads that report them. */
final class Monitor {
  private static final long PERIOD_NS = 1_000_000_000L;

  /** Whatever has statistics. It is asked on the gate's thread. */
  interface Source {
    void addStatistics(Map<String, Number> statistics);
  }

  private volatile Map<String, Number> latest = Map.of("cache_reachable", 0);
  private long dueNs = System.nanoTime() + PERIOD_NS;

  /** Samples, if that is due. */
  void work(Source source, long nowNs) {
    if (nowNs - dueNs >= 0) {
      dueNs = nowNs + PERIOD_NS;
      sample(source);
    }
  }

  void sample(Source source) {
    Map<String, Number> statistics = new LinkedHashMap<>();
    source.addStatistics(statistics);
    latest = statistics;
  }

  /** Any thread may call this. */
  Map<String, Number> latest() {
    return latest;
  }
}
