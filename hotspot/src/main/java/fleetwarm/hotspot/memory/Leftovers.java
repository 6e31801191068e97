package fleetwarm.hotspot.memory;

import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.machine.CpuTime;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.vm.VmCompilers;

/**
 * The memory that compiles have freed. The JVM pools it for 5 s, and the C library then keeps it
 * for good: about 50 MiB in a service of any size. See journal/a-seeders-memory.md.
 */
public final class Leftovers {
  /** Compiles that took less in all have left little. */
  private static final long COMPILING_NS = 100_000_000;

  private static final long LEAST_PAUSE_NS = 500_000_000;

  /** It takes one part in so many of a core. Other calls of the C library may wait meanwhile. */
  private static final int SHARE = 100;

  /**
   * Each of a page or more costs up to 5 µs, while the service's {@code malloc} waits. The seeder
   * of Keycloak has up to 2,000. See journal/bugs/trim-holds-up-a-service.md.
   */
  private static final int MOST_LARGE_BLOCKS = 5_000;

  /** Counting holds up {@code malloc} too, for up to 0.5 µs a block, however small that is. */
  private static final int MOST_COUNTED_BLOCKS = 50_000;

  private long freeBlocks;
  private long compiledNs;
  private long dueNs = System.nanoTime();

  /** Whether there may be enough of it again. */
  public boolean havePiledUp(long nowNs) {
    return nowNs - dueNs >= 0 && VmCompilers.timeNs() - compiledNs >= COMPILING_NS;
  }

  /** Returns it to the system, however long that holds up the service. */
  public void giveBack() {
    giveBack(/* isUrgent= */ true);
  }

  /** The same, unless the service's own native heap would make that take long. */
  public void giveBackIfQuick() {
    giveBack(/* isUrgent= */ false);
  }

  private void giveBack(boolean isUrgent) {
    long cpuNs = CpuTime.ofThreadNs(); // By the clock, a busy seeder would seldom get here.
    compiledNs = VmCompilers.timeNs();
    Native.call(Libjvm.symbol(Unexported.CHUNK_POOL_CLEANER_TASK), 0, 0, 0);
    if (isUrgent || hasFewFreeBlocks()) {
      Native.call(Libjvm.symbol(Unexported.OS_TRIM_NATIVE_HEAP), 0, 0, 0);
    }
    dueNs = System.nanoTime() + Math.max(LEAST_PAUSE_NS, SHARE * (CpuTime.ofThreadNs() - cpuNs));
  }

  private boolean hasFewFreeBlocks() {
    if (freeBlocks > MOST_COUNTED_BLOCKS) {
      return false;
    }
    FreeBlocks counted = FreeBlocks.count();
    freeBlocks = counted.all();
    return counted.large() <= MOST_LARGE_BLOCKS;
  }
}
