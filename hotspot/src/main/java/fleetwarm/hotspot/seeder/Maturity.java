package fleetwarm.hotspot.seeder;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Tells how near a seeder is to having compiled all that its traffic needs, by how much of its
 * compilers' time is recent. A count would miss a long tail of large methods. Recency is by the CPU
 * time that {@link Traffic} counts, so a seeder that is idle never matures.
 */
final class Maturity {
  /** Recent is the last fifth of the seeder's work, and at least this much of it. */
  private static final long LEAST_RECENT_NS = 3_000_000_000L;

  /** With this weight, 95% is reached once a fiftieth of that time is recent. */
  private static final double WEIGHT = 2.5;

  private final CpuClocks clocks = new CpuClocks();

  private record Spell(long atNs, long length) {}

  private final Queue<Spell> spells = new ArrayDeque<>();
  private long total;
  private long recent;

  /** Notes for how long C1 and C2 have worked in all, in any one unit. */
  void compiled(long inAll, long cpuNs) {
    if (inAll > total) {
      spells.add(new Spell(cpuNs, inAll - total));
      recent += inAll - total;
      total = inAll;
    }
  }

  /** From 0 to 1. */
  double share(boolean isBacklog, long nowNs) {
    long sinceNs = nowNs - Math.max(LEAST_RECENT_NS, nowNs / 5);
    while (!spells.isEmpty() && spells.element().atNs < sinceNs) {
      recent -= spells.remove().length;
    }
    return Math.clamp(total == 0 ? 0 : 1 - WEIGHT * recent / total, 0, isBacklog ? 0.9 : 1);
  }

  /** All of the process's CPU time. */
  long cpuNs() {
    return clocks.ofProcessNs();
  }
}
