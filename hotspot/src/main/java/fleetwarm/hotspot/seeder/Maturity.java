package fleetwarm.hotspot.seeder;

import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Raw;
import java.util.Arrays;

/**
 * Tells how near a seeder is to having compiled all that its traffic needs, by how many of its
 * compiles are recent. Time is the process's CPU time, so a seeder that is idle never matures.
 */
final class Maturity {
  /** Recent is the last fifth of the seeder's work, and at least this much of it. */
  private static final long LEAST_RECENT_NS = 3_000_000_000L;

  /** With this weight, 95% is reached once one compile in fifty is recent. */
  private static final double WEIGHT = 2.5;

  private static final int CLOCK = 228;
  private static final int OF_THE_PROCESS = 2;

  private final long time = Raw.allocate(2 * Long.BYTES);

  /** In milliseconds, rising. */
  private int[] compiledAt = new int[1024];

  private int compiles;
  private int firstRecent;

  void compiled(long cpuNs) {
    compiledAt =
        compiles < compiledAt.length ? compiledAt : Arrays.copyOf(compiledAt, 2 * compiles);
    compiledAt[compiles++] = (int) Math.min(cpuNs / 1_000_000, Integer.MAX_VALUE);
  }

  /** From 0 to 1. */
  double share(boolean isBacklog, long nowNs) {
    long sinceMs = (nowNs - Math.max(LEAST_RECENT_NS, nowNs / 5)) / 1_000_000;
    while (firstRecent < compiles && compiledAt[firstRecent] < sinceMs) {
      firstRecent++;
    }
    double recent = compiles == 0 ? 1 : (double) (compiles - firstRecent) / compiles;
    return Math.clamp(1 - WEIGHT * recent, 0, isBacklog ? 0.9 : 1);
  }

  /** The clock that the other methods are given. */
  long cpuNs() {
    Native.syscall(CLOCK, OF_THE_PROCESS, time, 0, 0, 0, 0);
    return Raw.word(time) * 1_000_000_000 + Raw.word(time + Long.BYTES);
  }
}
