package fleetwarm.hotspot.seeder;

import fleetwarm.hotspot.vm.VmFlags;
import java.util.List;

/**
 * Lowers C2's thresholds once a seeder's hot code is compiled, so that a long tail reaches the
 * cache too. Hot code that is compiled so early is slower for good: journal/c2-steady-speed.md.
 */
final class Eagerness {
  private static final int DIVISOR = 5;
  private static final long AFTER_CPU_NS = 300_000_000_000L;
  private static final List<String> THRESHOLDS =
      List.of("Tier4InvocationThreshold", "Tier4MinInvocationThreshold", "Tier4CompileThreshold");

  /** A seeder with one core would take the extra work from its requests. */
  private boolean toCome = Runtime.getRuntime().availableProcessors() > 1;

  void consider(boolean isBacklog, long cpuNs) {
    if (toCome && !isBacklog && cpuNs > AFTER_CPU_NS) {
      toCome = false;
      for (String threshold : THRESHOLDS) {
        if (!VmFlags.isGiven(threshold) && !VmFlags.isGiven("AOTCache")) {
          VmFlags.set(threshold, VmFlags.get(threshold) / DIVISOR);
        }
      }
    }
  }
}
