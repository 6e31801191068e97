package fleetwarm.hotspot.machine;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;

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

  /** For how long this thread has been ready to run but had no core. 0 if the kernel hides that. */
  public static long waitedByThreadNs() {
    try (InputStream in = new FileInputStream("/proc/thread-self/schedstat")) {
      String[] fields = new String(in.readAllBytes(), StandardCharsets.ISO_8859_1).split(" ", -1);
      return fields.length > 2 ? Long.parseLong(fields[1]) : 0;
    } catch (IOException | NumberFormatException hidden) {
      return 0;
    }
  }

  private static synchronized long read(int clock) {
    Native.syscall(CLOCK_GETTIME, clock, TIME, 0, 0, 0, 0);
    return Raw.word(TIME) * 1_000_000_000 + Raw.word(TIME + Long.BYTES);
  }
}
