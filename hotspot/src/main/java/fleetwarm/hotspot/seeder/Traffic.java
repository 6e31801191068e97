package fleetwarm.hotspot.seeder;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Counts the process's CPU time while the service serves, as opposed to keeping house. It serves if
 * it works on input, or computes without pause. A timer does neither, unless it reads.
 *
 * <p>A pool may pass the job of waiting for input around. So a spell counts if input keeps coming
 * and each look finds threads awake that get work to do; or input came and the service is busy
 * outright; or each look finds threads running that get work to do.
 */
final class Traffic {
  enum State {
    ASLEEP,
    /** It waits in the kernel, for input or, in an event loop, for a timer. */
    LISTENING,
    RUNNING
  }

  /**
   * One of the service's threads at one moment.
   *
   * @param isTimer whether it belongs to one of the JDK's timers
   * @param hasRead since the last look
   * @param cpuNs all the CPU time that it has had
   */
  record Reading(long threadId, State state, boolean isTimer, boolean hasRead, long cpuNs) {}

  /** What one thread did in this spell, with a bit for each look. */
  private static final class Marks {
    int awake;
    int running;
    int read;
  }

  static final int LOOKS_IN_A_SPELL = 8;

  /** Two health checks in each second are seen at fewer. */
  private static final int LEAST_LOOKS_WITH_INPUT = 6;

  /** Shares of one core. Health checks and a server's idle polling stay below the last two. */
  private static final double BUSY = 0.5;

  private static final double LEAST_WORK = 0.005;
  private static final double LEAST_AWAKE_WORK = 0.001;

  private Map<Long, Long> cpuAtStartNs = Map.of();
  private final Map<Long, Marks> marks = new HashMap<>();
  private int inputLooks;
  private int socketLooks;
  private int looks;
  private long startNs;
  private long processAtStartNs;
  private boolean wasServing;
  private long servedNs;

  Traffic(long nowNs) {
    startNs = nowNs;
  }

  /** Takes a look at all of the service's threads. Returns whether that ended a spell. */
  boolean look(List<Reading> threads, boolean socketsHadInput, long nowNs, long processCpuNs) {
    int look = 1 << looks;
    socketLooks |= socketsHadInput ? look : 0;
    inputLooks |= socketLooks;
    for (Reading thread : threads) {
      Marks its = marksOf(thread);
      its.awake |= thread.state != State.ASLEEP ? look : 0;
      its.running |= thread.state == State.RUNNING ? look : 0;
      its.read |= thread.hasRead ? look : 0;
      inputLooks |= thread.hasRead && !thread.isTimer ? look : 0;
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

  private Marks marksOf(Reading thread) {
    Marks its = marks.get(thread.threadId);
    if (its == null) {
      its = new Marks();
      marks.put(thread.threadId, its);
    }
    return its;
  }

  private boolean endSpell(List<Reading> threads, long lengthNs) {
    boolean keepsGettingInput = Integer.bitCount(inputLooks) >= LEAST_LOOKS_WITH_INPUT;
    boolean keepsGettingRequests = Integer.bitCount(socketLooks) >= LEAST_LOOKS_WITH_INPUT;
    boolean hadInput = inputLooks != 0;
    Map<Long, Long> cpuAtEndNs = new HashMap<>();
    long workNs = 0;
    long[] awakeWorkByLookNs = new long[looks];
    for (Reading thread : threads) {
      Marks its = marksOf(thread);
      long usedNs = thread.cpuNs - cpuAtStartNs.getOrDefault(thread.threadId, 0L);
      // Ended threads may have been a timer's, so one health check does not make their time work.
      boolean isWork =
          thread.threadId == EndedThreads.ID
              ? keepsGettingRequests
              : !thread.isTimer || its.read != 0 || keepsGettingInput;
      if (isWork) {
        workNs += usedNs;
        hadInput |= its.read != 0;
        int awake = keepsGettingInput ? its.awake : its.running;
        // Of a large pool a look finds only one awake, which has done little of the work.
        // Virtual threads leave none awake at a look that falls between two requests.
        awake |= keepsGettingRequests && its.read != 0 ? its.read | ~socketLooks : 0;
        for (int look = 0; look < looks; look++) {
          awakeWorkByLookNs[look] += (awake >> look & 1) * usedNs;
        }
      }
      cpuAtEndNs.put(thread.threadId, thread.cpuNs);
    }
    long awakeWorkNs = workNs;
    for (long atOneLookNs : awakeWorkByLookNs) {
      awakeWorkNs = Math.min(awakeWorkNs, atOneLookNs);
    }
    cpuAtStartNs = cpuAtEndNs;
    marks.clear();
    inputLooks = 0;
    socketLooks = 0;
    looks = 0;
    return (hadInput && workNs >= BUSY * lengthNs)
        || (workNs >= LEAST_WORK * lengthNs && awakeWorkNs >= LEAST_AWAKE_WORK * lengthNs);
  }
}
