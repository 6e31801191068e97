package fleetwarm.hotspot.seeder;

import java.util.ArrayList;
import java.util.List;

/**
 * Decides from a series of censuses when C2 must wait. A profile stops growing once C2 has compiled
 * its method, so C2 waits for as long as the service keeps showing something new. A small program
 * shows all that it has before C2 gets to it, and is left alone. See journal/profile-first.md.
 */
final class Settling {
  enum Phase {
    /** C2 is free, but the program is growing, and may turn out to be large. */
    OPENING,
    /** C2 waits. */
    PROFILING,
    /** C2 is free. */
    SETTLED
  }

  /** About five hundred methods. Fewer new facts are not worth a wait. */
  static final long MANY_FACTS = 20_000;

  /** A wait begins when the facts have grown by this share since the last one ended. */
  private static final double NEW_PHASE = 0.1;

  /** It ends when the second half of all its work has brought at most this share of the facts. */
  private static final double FEW = 0.01;

  /**
   * A service that rests ends it with this share. A boot alone has far more, and its code would be
   * of no use to the traffic that follows.
   */
  private static final double SOME = 0.1;

  /** It rests when its work has grown by so little... */
  private static final double NO_WORK = 0.002;

  /** ...in so long. */
  static final long REST_NS = 10_000_000_000L;

  /** The opening ends when the facts have hardly grown in so long. */
  static final long OPENING_NS = 400_000_000;

  /** A process that keeps a quarter of a core busy may be amid its boot, so it must use so much. */
  static final long OPENING_CPU_NS = 1_500_000_000;

  /**
   * A service that keeps making classes never settles. So all waits together take at most so much
   * processor time for each of its cores, up to a few.
   */
  static final long MOST_CPU_NS = 150_000_000_000L;

  private static final int FEW_CORES = 4;
  private static final int MOST_LOOKS = 1000;

  private record Look(long work, long facts, long cpuNs, long atNs) {}

  private final List<Look> looks = new ArrayList<>();
  private Phase phase = Phase.OPENING;
  private long settledFacts;
  private long settledWork;
  private long cpuLeftNs;
  private long lastCpuNs;

  Settling(int cores) {
    cpuLeftNs = MOST_CPU_NS * Math.min(cores, FEW_CORES);
  }

  /** Takes a census's work and facts, and the processor time of the whole process so far. */
  Phase next(long work, long facts, long cpuNs, long nowNs) {
    cpuLeftNs -= phase == Phase.PROFILING ? cpuNs - lastCpuNs : 0;
    lastCpuNs = cpuNs;
    if (cpuLeftNs <= 0) {
      phase = Phase.SETTLED;
    } else if (phase != Phase.PROFILING
        && facts - settledFacts > Math.max(MANY_FACTS, NEW_PHASE * settledFacts)) {
      phase = Phase.PROFILING;
      looks.clear();
    }
    if (phase == Phase.SETTLED) {
      settledWork = work;
      return phase;
    }
    Look now = new Look(work, facts, cpuNs, nowNs);
    if (phase == Phase.OPENING ? hasOpened(now) : isSettled(now, isResting(now) ? SOME : FEW)) {
      endAt(phase == Phase.OPENING ? 0 : facts);
    } else {
      looks.add(now);
      thin();
    }
    return phase;
  }

  Phase phase() {
    return phase;
  }

  /** Ends a wait whose profiles have come from elsewhere. */
  void endAt(long facts) {
    settledFacts = facts;
    phase = Phase.SETTLED;
    looks.clear();
  }

  /** A service may idle for days before its traffic comes. */
  private void thin() {
    for (int i = looks.size() == MOST_LOOKS ? MOST_LOOKS - 2 : 0; i > 0; i -= 2) {
      looks.remove(i);
    }
  }

  private boolean hasOpened(Look now) {
    for (Look look : looks) {
      long tookNs = now.atNs - look.atNs;
      long usedNs = now.cpuNs - look.cpuNs;
      if (tookNs >= OPENING_NS
          && (usedNs < tookNs / 4 || usedNs >= OPENING_CPU_NS)
          && now.facts - look.facts <= NEW_PHASE * now.facts) {
        return true;
      }
    }
    return false;
  }

  private boolean isSettled(Look now, double share) {
    for (Look look : looks) {
      if (now.work - look.work >= look.work - settledWork
          && now.facts - look.facts <= share * now.facts) {
        return true;
      }
    }
    return false;
  }

  private boolean isResting(Look now) {
    for (Look look : looks) {
      if (now.atNs - look.atNs >= REST_NS && now.work - look.work <= NO_WORK * now.work) {
        return true;
      }
    }
    return false;
  }
}
