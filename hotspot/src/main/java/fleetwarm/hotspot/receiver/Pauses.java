package fleetwarm.hotspot.receiver;

import fleetwarm.hotspot.install.VmEvents;

/**
 * When to look next. Pauses grow while looks find little, and an event in the VM ends a long one:
 * the first requests often come to a service that has been idle since its boot.
 */
final class Pauses {
  private static final long LONGEST_PAUSE_NS = 2_000_000_000;
  private static final long SHORTEST_PAUSE_NS = 10_000_000;

  /** A look costs more in a large service, whose start is longer too. */
  private static final long PAUSE_NS_PER_ROUTINE = 1_500;

  /** An event cuts a pause down to this. It grows while frequent events bring nothing for us. */
  private static final long FIRST_STIRRED_NS = 30_000_000;

  /** Events that are so many such pauses apart are not frequent. */
  private static final int RARE = 20;

  /** A look that finds so many changes came late. */
  private static final int BUSY = 24;

  private static final long LONGEST_BUSY_PAUSE_NS = 100_000_000;

  private static final long TRICKLE_PAUSE_NS = 200_000_000;

  private long shortestNs = SHORTEST_PAUSE_NS;
  private long pauseNs = SHORTEST_PAUSE_NS;
  private long stirredNs = FIRST_STIRRED_NS;
  private long lastNs = System.nanoTime();
  private long nextNs = lastNs;
  private long rungNs = lastNs;
  private boolean hasAlarm;
  private boolean hasEbbed;

  long nextNs() {
    return nextNs;
  }

  boolean isDue(long nowNs) {
    if (hasAlarm && VmEvents.hasRung()) {
      hasAlarm = false;
      boolean isRare = nowNs - rungNs > RARE * stirredNs;
      rungNs = nowNs;
      stirredNs = isRare ? Math.max(FIRST_STIRRED_NS, stirredNs / 2) : stirredNs * 5 / 4;
      pauseNs = Math.min(pauseNs, stirredNs);
      nextNs = Math.min(nextNs, lastNs + pauseNs);
    }
    return nowNs - nextNs >= 0;
  }

  /** For when there is something new to look for. A seeder sends one by one for minutes. */
  void hurry(boolean isOfATrickle) {
    pauseNs = isOfATrickle ? Math.min(pauseNs, TRICKLE_PAUSE_NS) : shortestNs;
    nextNs = Math.min(nextNs, System.nanoTime() + pauseNs);
  }

  /** After a large service's start, a trickle of rare methods is not worth frequent looks. */
  void ebb() {
    hasEbbed = true;
  }

  void putOffUntil(long laterNs) {
    nextNs = laterNs;
  }

  /** Before a look, so that no event falls between that and the pause. */
  void beginLook() {
    if (!hasAlarm && pauseNs > 2 * stirredNs) {
      hasAlarm = true;
      VmEvents.setAlarm();
    }
  }

  void endLook(int changes, int routines) {
    shortestNs = Math.clamp(routines * PAUSE_NS_PER_ROUTINE, SHORTEST_PAUSE_NS, FIRST_STIRRED_NS);
    pauseNs = changes >= BUSY ? Math.min(pauseNs / 2, LONGEST_BUSY_PAUSE_NS) : pauseNs * 9 / 8;
    pauseNs = Math.clamp(pauseNs, shortestNs, LONGEST_PAUSE_NS);
    stirredNs = changes >= (hasEbbed ? BUSY : 1) ? FIRST_STIRRED_NS : stirredNs;
    lastNs = System.nanoTime();
    nextNs = lastNs + pauseNs;
  }

  void close() {
    hasAlarm = false;
    VmEvents.clearAlarm(); // Also one that has rung, as its hook may not be through.
  }
}
