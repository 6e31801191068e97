package fleetwarm.hotspot.seeder;

import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.vm.VmFlags;
import java.util.List;

/**
 * Lowers C2's thresholds once a seeder's hot code is compiled, so that a long tail reaches the
 * cache too. Hot code that is compiled so early is slower for good: journal/c2-steady-speed.md.
 */
final class Eagerness {
  private static final int DIVISOR = 5;
  private static final long AFTER_CPU_S = 300;
  private static final int CLOCK_GETTIME = 228;
  private static final int OF_THE_PROCESS = 2;
  private static final List<String> THRESHOLDS =
      List.of("Tier4InvocationThreshold", "Tier4MinInvocationThreshold", "Tier4CompileThreshold");

  /** A seeder with one core would take the extra work from its requests. */
  private boolean toCome = Runtime.getRuntime().availableProcessors() > 1;

  private final long time = Raw.allocate(2 * Long.BYTES);

  void consider(boolean isBacklog) {
    if (toCome && !isBacklog && cpuS() >= AFTER_CPU_S) {
      toCome = false;
      for (String threshold : THRESHOLDS) {
        if (!VmFlags.isGiven(threshold) && !VmFlags.isGiven("AOTCache")) {
          VmFlags.set(threshold, VmFlags.get(threshold) / DIVISOR);
        }
      }
    }
  }

  private long cpuS() {
    Native.syscall(CLOCK_GETTIME, OF_THE_PROCESS, time, 0, 0, 0, 0);
    return Raw.word(time);
  }
}
