package fleetwarm.hotspot.receiver;

/**
 * Judges how far the JVM's own compilers should make way for shared code, by when and how fast that
 * comes. It is handed the time. See journal/an-early-start.md.
 */
final class Supply {
  /** So many routines within the {@link Brake}'s hold come faster than a start takes them. */
  static final int FLOOD = 100;

  /** With so many methods waiting for C2, an instance is still warming itself up. */
  static final int BEHIND = 10;

  private int routines;

  /** The routines below this number were not held up by a seeder or by the cache. */
  private int prompt;

  private int routinesAtWindow;
  private long windowNs;
  private int promptInstalls;
  private boolean hasPack;
  private boolean isOverdue;

  Supply(long nowNs) {
    windowNs = nowNs;
  }

  /**
   * Call it between arrivals and their installs.
   *
   * @param routinesNow how many have come so far
   * @param isPackIn whether the last of the pack is among them
   * @param backlog how many methods wait for C2
   */
  void see(int routinesNow, boolean isPackIn, int backlog, long nowNs) {
    if (nowNs - windowNs >= Brake.HOLD_NS) {
      windowNs = nowNs;
      routinesAtWindow = routines;
    }
    isOverdue |= routinesNow > routines && backlog >= BEHIND;
    routines = routinesNow;
    if (routines - routinesAtWindow >= FLOOD || (isPackIn && !hasPack)) {
      prompt = routines;
    }
    hasPack |= isPackIn;
  }

  void installed(int number) {
    promptInstalls += number < prompt ? 1 : 0;
  }

  /** Only these are worth the brake. To wait for the others would be to wait for the cache. */
  int promptInstalls() {
    return promptInstalls;
  }

  /** Whether routines come one by one, as a seeder makes them. */
  boolean trickles() {
    return hasPack && prompt < routines;
  }

  /**
   * Whether code has come while the instance was warming itself up. Its own C2 code is then built
   * around shared callees, and gives way. An instance that was warm before keeps its own.
   */
  boolean isOverdue() {
    return isOverdue;
  }
}
