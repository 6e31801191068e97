package fleetwarm.sharing;

import org.jspecify.annotations.Nullable;

/**
 * Decides who compiles a routine, and when. A lone instance compiles as a cache-free one.
 *
 * <p>What a new fleet waits for is calls of its rare routines, so of a routine's lowest lots
 * whoever first has two calls compiles it for all. Common routines reach all of those at once, and
 * their duplicates would swamp the nodes. So only the very lowest lot always has the turn. The
 * others take it while they are within their share of a rate for the whole crowd.
 */
final class Turns {
  /** How long a hot routine waits for a crowd's code. The promise is 200 ms. */
  private static final long WAIT_NS = 180_000_000;

  /** In a smaller crowd, waiting for the others saves less than it costs. */
  private static final int CROWD_TO_WAIT_FOR = 16;

  /** The share of a hot routine's heat from which it may be compiled for the others. */
  private static final double WARM = 1.0 / 16;

  /** About so many instances may compile a routine for the others, and a quarter at most. */
  private static final int MOST = 16;

  private static final int LAST_LOT = Crowd.LOTS / 4;

  /** Turns a second in the whole crowd. Five nodes keep up with this, at under two cores each. */
  private static final double RATE = 10_000;

  /** How far ahead of its share of the rate an instance may be. A higher lot gets less of this. */
  private static final double BURST_NS = 500e6;

  private final Crowd crowd;

  /** When the turns so far are paid for. */
  private long paidNs;

  Turns(Crowd crowd, long nowNs) {
    this.crowd = crowd;
    this.paidNs = nowNs;
  }

  @Nullable Turn whenWarm(Slot<?> slot, double warmth, long nowNs) {
    return warmth >= WARM && slot.awaitsFirstCode() && takeTurn(slot, nowNs)
        ? new Turn(nowNs, crowd.size(), slot.lot, Grade.EARLY)
        : null;
  }

  Turn whenHot(Slot<?> slot, long nowNs) {
    if (takeTurn(slot, nowNs)) {
      return new Turn(nowNs, Math.max(1, crowd.size()), slot.lot, slot.nextGrade());
    }
    long waitNs = crowd.size() >= CROWD_TO_WAIT_FOR ? WAIT_NS : 0;
    return new Turn(nowNs + waitNs, 1, slot.lot, slot.nextGrade());
  }

  Turn toSeed(Slot<?> slot) {
    return new Turn(crowd.soleTurnNs(slot.lot, slot.neededNs()), 1, slot.lot, slot.nextGrade());
  }

  /** Tells whether this instance is to compile a routine for the others. */
  private boolean takeTurn(Slot<?> slot, long nowNs) {
    double ahead = crowd.ahead(slot.lot);
    if (slot.isInTurn() || crowd.size() <= 1 || slot.lot >= LAST_LOT || ahead >= MOST) {
      return slot.isInTurn();
    }
    long owedNs = Math.max(0, paidNs - nowNs);
    if (ahead < 1 || (owedNs <= BURST_NS * (1 - ahead / MOST) && !crowd.isStalled(nowNs))) {
      slot.takeTurn();
      paidNs = nowNs + owedNs + (long) (1e9 * crowd.size() / RATE);
    }
    return slot.isInTurn();
  }
}
