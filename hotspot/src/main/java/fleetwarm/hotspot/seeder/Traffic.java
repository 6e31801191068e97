package fleetwarm.hotspot.seeder;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Counts the process's CPU time while the service serves, as opposed to keeping house. A timer's
 * thread sleeps between its tasks. One that waits for input, or works without pause, is awake,
 * though a pool may pass that job around. So a spell counts if each look finds threads awake that
 * get work to do, or the service is busy outright.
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

  /** By thread, with a bit for each look of this spell. */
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
        awakeLooks.put(thread.threadId, awakeLooks.getOrDefault(thread.threadId, 0) | 1 << looks);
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
    long[] awakeWorkByLookNs = new long[looks];
    for (Reading thread : threads) {
      long usedNs = thread.cpuNs - cpuAtStartNs.getOrDefault(thread.threadId, 0L);
      workNs += usedNs;
      int awake = awakeLooks.getOrDefault(thread.threadId, 0);
      for (int look = 0; look < looks; look++) {
        awakeWorkByLookNs[look] += (awake >> look & 1) * usedNs;
      }
      cpuAtEndNs.put(thread.threadId, thread.cpuNs);
    }
    long awakeWorkNs = workNs;
    for (long atOneLookNs : awakeWorkByLookNs) {
      awakeWorkNs = Math.min(awakeWorkNs, atOneLookNs);
    }
    cpuAtStartNs = cpuAtEndNs;
    awakeLooks.clear();
    looks = 0;
    return workNs >= BUSY * lengthNs
        || (workNs >= LEAST_WORK * lengthNs && awakeWorkNs >= LEAST_AWAKE_WORK * lengthNs);
  }
}
