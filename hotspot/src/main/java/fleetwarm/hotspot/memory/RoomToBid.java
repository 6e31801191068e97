package fleetwarm.hotspot.memory;

import fleetwarm.client.Candidacy.Fitness;

/**
 * Tells whether a container has the memory to begin seeding. In a tight one it waits until the
 * service has stopped growing: early in a boot every container has room, and a seeder that stops
 * keeps what it has taken. See journal/a-seeders-memory.md.
 */
public final class RoomToBid {
  /** The reserve, and what seeding adds to a small service. */
  private static final long LEAST_BYTES = SeedingRoom.RESERVE_BYTES + (64 << 20);

  /** Holds a Spring Boot service, and what it keeps if it stops seeding. */
  private static final long AMPLE_BYTES = 384 << 20;

  /** A service has stopped growing once it takes no more than this in {@link #QUIET_NS}. */
  private static final long GROWTH_BYTES = 4 << 20;

  private static final long QUIET_NS = 10_000_000_000L;

  public static final String TOO_SHORT =
      "it ended before its memory had stopped growing for 10 s. Give it 384 MiB of room under its limit, or --seed";

  private long roomAtGrowth = Long.MAX_VALUE;
  private long grewNs;

  /** Takes the bytes that are left under the limit. */
  public Fitness judge(long room, long nowNs) {
    if (room < LEAST_BYTES) {
      return Fitness.UNFIT;
    } else if (room >= AMPLE_BYTES) {
      return Fitness.FIT;
    }
    if (roomAtGrowth - room > GROWTH_BYTES) {
      roomAtGrowth = room;
      grewNs = nowNs;
    }
    return nowNs - grewNs >= QUIET_NS ? Fitness.FIT : Fitness.NOT_KNOWN_YET;
  }
}
