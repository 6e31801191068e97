package fleetwarm.sharing;

import fleetwarm.codec.ByteReader;

/**
 * How much the compiler of some code had seen. Among a routine's variants the highest grade is
 * tried first. Code that replaces what lost its bets is one grade above that.
 */
public final class Grade {
  /** In place of a grade: there is no code. */
  public static final int NONE = -1;

  /** Compiled for the crowd's sake, before the routine was hot. */
  public static final int EARLY = 0;

  /** The first code from a full profile. */
  public static final int FULL = 1;

  public static final int HIGHEST = 127;

  private Grade() {}

  /** Takes the grade from the head of a payload. It never fails. */
  public static int read(ByteReader payload) {
    return payload.remaining() == 0 ? EARLY : Math.min(payload.u8(), HIGHEST);
  }
}
