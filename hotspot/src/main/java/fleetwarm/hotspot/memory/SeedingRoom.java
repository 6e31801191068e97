package fleetwarm.hotspot.memory;

/**
 * Tells whether the container has the memory that seeding takes beyond the service's own: whole
 * profiles, their code, and the records of compiles. See journal/a-seeders-memory.md.
 */
public final class SeedingRoom {
  /** A seeder that stops has kept C2 waiting, which must still compile all that is hot. */
  static final long RESERVE_BYTES = 96 << 20;

  private static final long LEAST_BYTES = 24 << 20;
  private static final long LONGEST_COMPILE_NS = 5_000_000_000L;

  public static final String TOO_LITTLE =
      "its memory limit leaves too little room. Give a seeder twice the service's usual memory";

  private final MemoryLimit limit = new MemoryLimit();
  private long hadReserveNs = System.nanoTime();

  /**
   * Call it several times a second. It first gives back what earlier compiles have freed, if that
   * could matter. While C2 works, one compile may use part of the reserve for a moment.
   */
  public boolean isUsedUp(Leftovers leftovers, boolean isC2Waiting, long nowNs) {
    long room = limit.room();
    if (room < RESERVE_BYTES) {
      leftovers.giveBack();
      room = limit.room();
    }
    if (room >= RESERVE_BYTES) {
      hadReserveNs = nowNs;
      return false;
    }
    return isC2Waiting || room < LEAST_BYTES || nowNs - hadReserveNs > LONGEST_COMPILE_NS;
  }
}
