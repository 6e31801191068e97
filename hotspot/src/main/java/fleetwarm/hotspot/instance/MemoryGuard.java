package fleetwarm.hotspot.instance;

import fleetwarm.hotspot.memory.HeapSizing;
import fleetwarm.hotspot.memory.SeedingRoom;
import fleetwarm.hotspot.role.Role;
import fleetwarm.hotspot.role.Standing;

/**
 * Ends the seeding before the container's memory limit ends the service, and then gives back what
 * it can. What is published by then stays.
 */
final class MemoryGuard {
  private static final long LOOK_NS = 100_000_000;
  private static final long TIDY_PAUSE_NS = 2_000_000_000L;

  /** Compiles that were asked for go on for a while, and the JVM frees their memory after 5 s. */
  private static final int TIDYINGS = 15;

  private final SeedingRoom room = new SeedingRoom();
  private final Role seeder;
  private final Standing standing;
  private long dueNs = System.nanoTime();
  private boolean hasStopped;
  private int tidyings;

  MemoryGuard(Role seeder, Standing standing) {
    this.seeder = seeder;
    this.standing = standing;
  }

  /** Call it several times a second. */
  void work(long nowNs) {
    if (nowNs - dueNs < 0 || tidyings == TIDYINGS) {
      return;
    }
    if (hasStopped) {
      tidy();
    } else if (room.isUsedUp(seeder.keepsC2Waiting(), nowNs)) {
      hasStopped = true;
      standing.runOutOfRoom();
      seeder.close();
    }
    dueNs = nowNs + (hasStopped ? TIDY_PAUSE_NS : LOOK_NS);
  }

  private void tidy() {
    if (tidyings++ == 0) {
      HeapSizing.reconsider();
    }
    SeedingRoom.giveBackFreed();
  }
}
