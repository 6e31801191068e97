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

  /** About how long one busy core takes to profile and compile a byte of an entry's code. */
  static final long SPARED_NS_PER_BYTE = 10_000;

  /** What has been spared before counts no more. */
  static final long MOST_SPARED_NS = 2_000_000_000L;

  /** After so long without a new routine, an instance has had the time to warm itself up. */
  static final long SILENCE_NS = 60_000_000_000L;

  private int routines;

  /** The routines below this number were not held up by a seeder or by the cache. */
  private int prompt;

  private int routinesAtWindow;
  private long windowNs;
  private long sparedUntilNs;
  private long progressNs;
  private long arrivalNs;
  private int promptInstalls;
  private int inPack;
  private boolean hasPack;
  private boolean hadSilence;
  private boolean isOverdue;

  Supply(long nowNs) {
    windowNs = nowNs;
    sparedUntilNs = nowNs;
    progressNs = nowNs;
    arrivalNs = nowNs;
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
    if (routinesNow > routines) {
      if (nowNs - arrivalNs >= SILENCE_NS) {
        hadSilence = true;
        isOverdue = false;
      }
      arrivalNs = nowNs;
      progressNs = nowNs;
      // A respite keeps the queue short, but a warm instance's lukewarm methods earn one too.
      isOverdue |= backlog >= BEHIND || (inPack > 0 && !hadSilence && respiteNs(nowNs) > 0);
    }
    routines = routinesNow;
    if (routines - routinesAtWindow >= FLOOD || (isPackIn && !hasPack)) {
      prompt = routines;
    }
    inPack = hasPack ? inPack : routines;
    hasPack |= isPackIn;
  }

  /**
   * Hears of code that has gone in.
   *
   * @param sparedBytes its size if this JVM was on its way to compile it too, and otherwise 0
   */
  void installed(int number, int sparedBytes, long nowNs) {
    promptInstalls += number < prompt ? 1 : 0;
    if (number >= inPack && sparedBytes > 0) {
      long sparedNs = Math.max(0, sparedUntilNs - nowNs) + sparedBytes * SPARED_NS_PER_BYTE;
      sparedUntilNs = nowNs + Math.min(sparedNs, MOST_SPARED_NS);
      progressNs = nowNs;
    }
  }

  /**
   * For how long C2 may yet leave the hot methods to a seeder. That is never longer than the code
   * from the feed has spared it, and it ends as soon after the last entry as the {@link Brake}
   * does.
   */
  long respiteNs(long nowNs) {
    return Math.min(sparedUntilNs - nowNs, progressNs + Brake.HOLD_NS - nowNs);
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
