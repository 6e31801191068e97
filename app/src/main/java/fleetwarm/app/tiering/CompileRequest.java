package fleetwarm.app.tiering;

import fleetwarm.optimizer.Bets;
import fleetwarm.runtime.model.Routine;
import fleetwarm.sharing.Turn;

/**
 * All that the compile thread is told of a unit. Of two requests the lesser goes first.
 *
 * @param band the unit's heat, coarsely; within a band the lots decide, so that instances which
 *     start together divide the work unasked
 * @param serial tells requests apart
 */
record CompileRequest(Routine routine, int loopPc, Bets bets, Turn turn, int band, long serial)
    implements Comparable<CompileRequest> {
  /** Units whose heat is within this power of two are equally urgent. */
  private static final int BAND_BITS = 3;

  /** A unit that is compiled on behalf of a crowd has the heat of all of them. */
  static int bandOf(int heat, Turn turn) {
    return (Long.SIZE - Long.numberOfLeadingZeros((long) heat * turn.instances())) / BAND_BITS;
  }

  @Override
  public int compareTo(CompileRequest other) {
    if (band != other.band) {
      return Integer.compare(other.band, band);
    }
    return turn.lot() != other.turn.lot()
        ? Integer.compare(turn.lot(), other.turn.lot())
        : Long.compare(serial, other.serial);
  }
}
