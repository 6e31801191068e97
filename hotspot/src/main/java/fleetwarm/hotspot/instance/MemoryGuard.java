package fleetwarm.hotspot.instance;

import fleetwarm.hotspot.memory.HeapSizing;
import fleetwarm.hotspot.memory.Leftovers;
import fleetwarm.hotspot.memory.SeedingRoom;
import fleetwarm.hotspot.role.Role;
import fleetwarm.hotspot.role.Standing;

/**
 * Ends the seeding before the container's memory limit ends the service, and then gives back what
 * it can. What is published by then stays.
 */
final class MemoryGuard {
  private static final long LOOK_NS = 100_000_000;

  private final SeedingRoom room = new SeedingRoom();
  private final Leftovers leftovers = new Leftovers();
  private final Role seeder;
  private final Standing standing;
  private long dueNs = System.nanoTime();
  private boolean hasStopped;

  MemoryGuard(Role seeder, Standing standing) {
    this.seeder = seeder;
    this.standing = standing;
  }

  /** Call it several times a second. */
  void work(long nowNs) {
    if (nowNs - dueNs < 0) {
      return;
    }
    dueNs = nowNs + LOOK_NS;
    if (leftovers.havePiledUp(nowNs)) {
      leftovers.giveBack();
    }
    if (!hasStopped && room.isUsedUp(leftovers, seeder.keepsC2Waiting(), nowNs)) {
      hasStopped = true;
      standing.runOutOfRoom();
      seeder.close();
      HeapSizing.reconsider();
    }
  }
}
