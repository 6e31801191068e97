package fleetwarm.hotspot.seeder;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Counts the process's CPU time while the service serves, as opposed to keeping house. A timer's
 * thread sleeps between its tasks. One that waits for input, or works without pause, is awake at
 * every look. So a spell counts if such threads get work to do, or the service is busy outright.
 */
final class Traffic {
  /** One of the service's threads at one moment, with all the CPU time that it has had. */
  record Reading(long threadId, boolean isAwake, long cpuNs) {}

  static final int LOOKS_IN_A_SPELL = 8;

  /** Shares of one core. Health checks and a server's idle polling stay below the last two. */
  private static final double BUSY = 0.5;

  private static final double LEAST_WORK = 0.005;
  private static final double LEAST_AWAKE_WORK = 0.001;

  private Map<Long, Long> cpuAtStartNs = Map.of();
  private final Map<Long, Integer> awakeLooks = new HashMap<>();
  private int looks;
  private long startNs;
  private long processAtStartNs;
  private boolean wasServing;
  private long servedNs;

  Traffic(long nowNs) {
    startNs = nowNs;
  }

  /** Takes a look at all of the service's threads. Returns whether that ended a spell. */
  boolean look(List<Reading> threads, long nowNs, long processCpuNs) {
    for (Reading thread : threads) {
      if (thread.isAwake) {
        awakeLooks.put(thread.threadId, awakeLooks.getOrDefault(thread.threadId, 0) + 1);
      }
    }
    if (++looks < LOOKS_IN_A_SPELL) {
      return false;
    }
    boolean isServing = endSpell(threads, nowNs - startNs);
    // One spell by itself may be a scrape, or a task that seldom runs.
    servedNs += isServing && wasServing ? processCpuNs - processAtStartNs : 0;
    wasServing = isServing;
    processAtStartNs = processCpuNs;
    startNs = nowNs;
    return true;
  }

  long servedNs() {
    return servedNs;
  }

  private boolean endSpell(List<Reading> threads, long lengthNs) {
    Map<Long, Long> cpuAtEndNs = new HashMap<>();
    long workNs = 0;
    long awakeWorkNs = 0;
    for (Reading thread : threads) {
      long usedNs = thread.cpuNs - cpuAtStartNs.getOrDefault(thread.threadId, 0L);
      workNs += usedNs;
      awakeWorkNs += awakeLooks.getOrDefault(thread.threadId, 0) == looks ? usedNs : 0;
      cpuAtEndNs.put(thread.threadId, thread.cpuNs);
    }
    cpuAtStartNs = cpuAtEndNs;
    awakeLooks.clear();
    looks = 0;
    return workNs >= BUSY * lengthNs
        || (workNs >= LEAST_WORK * lengthNs && awakeWorkNs >= LEAST_AWAKE_WORK * lengthNs);
  }
}
