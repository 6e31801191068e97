package fleetwarm.hotspot.seeder;

import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Raw;

/** The kernel's clocks of CPU time. It belongs to one thread. */
final class CpuClocks {
  private static final int CLOCK_GETTIME = 228;
  private static final int OF_THE_PROCESS = 2;

  /** The low bits of a thread's clock, whose others are the complement of its id. */
  private static final int OF_A_THREAD = 6;

  private final long time = Raw.allocate(2 * Long.BYTES);

  long ofProcessNs() {
    return read(OF_THE_PROCESS);
  }

  /** By the kernel's id. It gives 0 for a thread that has ended. */
  long ofThreadNs(int task) {
    return read(~task << 3 | OF_A_THREAD);
  }

  private long read(int clock) {
    return Native.syscall(CLOCK_GETTIME, clock, time, 0, 0, 0, 0) < 0
        ? 0
        : Raw.word(time) * 1_000_000_000 + Raw.word(time + Long.BYTES);
  }
}
