package fleetwarm.sharing;

import org.jspecify.annotations.Nullable;

/** Decides who compiles a routine, and when. A lone instance compiles as a cache-free one. */
final class Turns {
  /** How long a hot routine waits for a crowd's code. The promise is 200 ms. */
  private static final long WAIT_NS = 180_000_000;

  /** In a smaller crowd, waiting for the others saves less than it costs. */
  private static final int CROWD_TO_WAIT_FOR = 16;

  /** Higher lots never compile for the others, however long it takes. */
  private static final int LAST_EARLY_LOT = Crowd.LOTS / Integer.getInteger("fleetwarm.cap", 4);

  static final int MOST = Integer.getInteger("fleetwarm.most", 16);
  static final double WARM = Integer.getInteger("fleetwarm.warm", 4) / 32.0;
  static final boolean FROM_FIRST = !Boolean.getBoolean("fleetwarm.fromWarm");
  static final double FIRST = Integer.getInteger("fleetwarm.first", 200) / 100.0;
  static final double ROUND_NS = Integer.getInteger("fleetwarm.round", 300) * 1e6;

  static final double RATE = Integer.getInteger("fleetwarm.rate", 6000);
  static final double BURST_NS = Integer.getInteger("fleetwarm.burst", 500) * 1e6;

  private final Crowd crowd;
  private boolean hasTakenTurns;
  private long busyUntilNs;

  Turns(Crowd crowd) {
    this.crowd = crowd;
  }

  @Nullable Turn whenWarm(Slot<?> slot, double warmth, long nowNs) {
    return warmth >= WARM
            && !slot.pastEarly
            && slot.grade == Grade.FULL
            && !slot.hasChecked()
            && goesFirst(slot, nowNs)
        ? new Turn(nowNs, crowd.size(), slot.lot, Grade.EARLY)
        : null;
  }

  Turn whenHot(Slot<?> slot, long nowNs) {
    if (goesFirst(slot, nowNs)) {
      return new Turn(nowNs, crowd.size(), slot.lot, slot.grade);
    }
    long waitNs = crowd.size() >= CROWD_TO_WAIT_FOR ? WAIT_NS : 0;
    return new Turn(nowNs + waitNs, 1, slot.lot, slot.grade);
  }

  Turn toSeed(Slot<?> slot) {
    return new Turn(crowd.soleTurnNs(slot.lot, slot.neededNs), 1, slot.lot, slot.grade);
  }

  private boolean goesFirst(Slot<?> slot, long nowNs) {
    double ahead = crowd.ahead(slot.lot);
    if (slot.inTurn || crowd.size() <= 1 || slot.lot >= LAST_EARLY_LOT || ahead >= MOST) {
      return slot.inTurn;
    }
    long backlogNs = hasTakenTurns ? Math.max(0, busyUntilNs - nowNs) : 0;
    slot.inTurn =
        ahead < FIRST
            || (nowNs - crowd.earlyTurnNs(slot.lot, slot.neededNs) >= 0
                && !crowd.isStalled(nowNs)
                && backlogNs <= BURST_NS * (1 - ahead / MOST));
    if (slot.inTurn) {
      hasTakenTurns = true;
      busyUntilNs = nowNs + backlogNs + (long) (1e9 * crowd.size() / RATE);
    }
    return slot.inTurn;
  }
}
