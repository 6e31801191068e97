package fleetwarm.hotspot.machine;

/** The kernel's count of CPU time. The JDK's own would start its management classes. */
public final class CpuTime {
  private static final int CLOCK_GETTIME = 228;
  private static final int OF_THE_PROCESS = 2;
  private static final int OF_THE_THREAD = 3;
  private static final long TIME = Raw.allocate(2 * Long.BYTES);

  private CpuTime() {}

  public static long ofProcessNs() {
    return read(OF_THE_PROCESS);
  }

  public static long ofThreadNs() {
    return read(OF_THE_THREAD);
  }

  private static synchronized long read(int clock) {
    Native.syscall(CLOCK_GETTIME, clock, TIME, 0, 0, 0, 0);
    return Raw.word(TIME) * 1_000_000_000 + Raw.word(TIME + Long.BYTES);
  }
}
