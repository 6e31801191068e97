package fleetwarm.hotspot.memory;

/**
 * Judges by the room under the container's limit whether a seeder can go on, and later whether a
 * compile can. It is handed the time. See journal/a-seeders-memory.md.
 */
public final class SeedingRoom {
  /** A seeder that stops has kept C2 waiting, which must still compile all that is hot. */
  public static final long RESERVE_BYTES = 96 << 20;

  /** What C2 can take between two checks of its limits. */
  private static final long LEAST_BYTES = 24 << 20;

  /** Most compiles take less. */
  private static final long SMALL_COMPILE_BYTES = 4 << 20;

  private static final long LONGEST_COMPILE_NS = 5_000_000_000L;

  /** It takes so many looks until a compile has been given up, and its memory is back. */
  private static final int LOOKS_AHEAD = 3;

  public static final String TOO_LITTLE =
      "its memory limit leaves too little room. Give a seeder twice the service's usual memory";

  private long hadReserveNs;
  private long lastRoom;
  private long mostRoom;

  public SeedingRoom(long nowNs) {
    hadReserveNs = nowNs;
  }

  /** While C2 works, one compile may use part of the reserve for a moment. */
  public boolean isUsedUp(long room, boolean isC2Waiting, long nowNs) {
    if (room >= RESERVE_BYTES) {
      hadReserveNs = nowNs;
      return false;
    }
    return isC2Waiting || room < LEAST_BYTES || nowNs - hadReserveNs > LONGEST_COMPILE_NS;
  }

  /** Whether the last of the room is going now. A container that is merely full can compile. */
  public boolean isRunningOut(long room) {
    long fall = Math.clamp(lastRoom - room, 0, RESERVE_BYTES);
    boolean runsOut =
        room < Math.min(RESERVE_BYTES, LEAST_BYTES + LOOKS_AHEAD * fall)
            && room < mostRoom - SMALL_COMPILE_BYTES;
    lastRoom = room;
    mostRoom = runsOut ? room : Math.max(mostRoom, room);
    return runsOut;
  }
}
