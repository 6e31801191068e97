package fleetwarm.hotspot.measure;

import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Measurement;

/**
 * Has a build's instances of a like age end their windows together, since nodes compare only
 * windows of one period. One whose clock is wrong is compared with none.
 */
final class Periods {
  /** A shorter rest is taken for a wake that came a little early. */
  private static final int PARTS_OF_A_GAP = 8;

  private static final int DELAYS_IN_A_WINDOW = 32;
  private static final long LONGEST_DELAY_MS = 2_000;

  private Periods() {}

  /** How long until the present window ends. Each build has times of its own for that. */
  static long restMs(Hash build, long ageMs, long epochMs) {
    long gapMs = Measurement.gapMsAt(ageMs);
    long restMs = gapMs - Math.floorMod(epochMs + build.hashCode(), gapMs);
    return restMs < gapMs / PARTS_OF_A_GAP ? restMs + gapMs : restMs;
  }

  /** How long an instance keeps its report, so that not all come at once. */
  static long delayMs(long id, long windowMs) {
    return Math.floorMod(id, 1 + Math.min(windowMs / DELAYS_IN_A_WINDOW, LONGEST_DELAY_MS));
  }
}
