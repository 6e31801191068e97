package fleetwarm.hotspot.seeder;

import fleetwarm.hotspot.memory.HeapSizing;
import fleetwarm.hotspot.memory.Leftovers;
import fleetwarm.hotspot.memory.MemoryBudget;
import fleetwarm.hotspot.memory.SeedingRoom;
import fleetwarm.hotspot.record.CompileSize;
import fleetwarm.hotspot.role.Role;
import fleetwarm.hotspot.role.Standing;

/**
 * Gives back what a seeder no longer needs. Before the container's memory limit ends the service,
 * it ends the seeding, and then any compile that does not fit. What is published by then stays.
 */
final class MemoryGuard {
  private static final long LOOK_NS = 100_000_000;
  private static final long CLOSE_LOOK_NS = 20_000_000;

  private final SeedingRoom room = new SeedingRoom(System.nanoTime());
  private final Leftovers leftovers = new Leftovers();
  private final HeapSizing heap = new HeapSizing();
  private final MemoryBudget budget;
  private final Role seeder;
  private final Standing standing;
  private long dueNs = System.nanoTime();
  private long pauseNs = Long.MAX_VALUE;
  private boolean hasStopped;

  MemoryGuard(MemoryBudget budget, Role seeder, Standing standing) {
    this.budget = budget;
    this.seeder = seeder;
    this.standing = standing;
  }

  /**
   * Call it several times a second, also in the exit. Returns the longest pause that it can bear.
   */
  long work(long nowNs) {
    if (nowNs - dueNs < 0) {
      return pauseNs;
    }
    if (heap.hasGrown(nowNs) && makesEntries()) {
      heap.collect();
    }
    long left = budget.room();
    boolean runsOut = room.isRunningOut(left);
    if (left < SeedingRoom.RESERVE_BYTES && CompileSize.OF_C2.hasLongOne() && runsOut) {
      CompileSize.OF_C2.giveUp();
    }
    if (runsOut || (left < SeedingRoom.RESERVE_BYTES && !hasStopped)) {
      leftovers.giveBack();
      left = budget.room();
    } else if (leftovers.havePiledUp(nowNs)) {
      leftovers.giveBackIfQuick();
      left = budget.room();
    }
    if (!hasStopped && (runsOut || room.isUsedUp(left, seeder.keepsC2Waiting(), nowNs))) {
      hasStopped = true;
      standing.runOutOfRoom();
      seeder.close();
      heap.clearAway();
    }
    // C2 and its reader draw out the pauses, for which G1 would double the heap.
    HeapSizing.fitInto(makesEntries() ? 0 : left);
    if (hasStopped) {
      heap.squeeze(left < SeedingRoom.RESERVE_BYTES);
      CompileSize.inlineLittle(
          MemoryBudget.isTight(left < SeedingRoom.RESERVE_BYTES ? budget.besideHeap(left) : left));
    }
    dueNs = nowNs + (runsOut || MemoryBudget.isTight(left) ? CLOSE_LOOK_NS : LOOK_NS);
    pauseNs = Math.max(dueNs - nowNs, MemoryBudget.pauseNs(left));
    return pauseNs;
  }

  private boolean makesEntries() {
    return !hasStopped && !seeder.keepsC2Waiting() && seeder.output().hasMoreToCome();
  }
}
