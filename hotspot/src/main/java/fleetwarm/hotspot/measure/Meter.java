package fleetwarm.hotspot.measure;

import fleetwarm.protocol.Measurement.Window;
import org.jspecify.annotations.Nullable;

/** Turns a process's counters into windows, and finds what its start has lost. It does no I/O. */
final class Meter {
  /** In a settled window the compilers take under a hundredth of the CPU time. */
  private static final int CPU_PER_COMPILING = 100;

  /** And the process takes over a hundredth of a core. */
  private static final int TIME_PER_CPU = 100;

  private static final int LEAST_WORK = 100;

  /** Compiling that goes on past this age is part of the steady cost. */
  private static final long LONGEST_START_MS = 1_800_000;

  /** Each counts from the start of the process. */
  record Reading(long ageMs, long cpuMs, long compilingMs, long work) {}

  private Reading last = new Reading(0, 0, 0, 0);
  private boolean isStarting = true;
  private long lostMs;
  private boolean hasSettled;

  /** Gives the window that ends now, or null until one has been settled. */
  @Nullable Window advance(Reading now) {
    long lengthMs = now.ageMs - last.ageMs;
    long cpuMs = now.cpuMs - last.cpuMs;
    long work = Math.max(0, now.work - last.work);
    boolean isCompiling =
        last.ageMs < LONGEST_START_MS
            && (now.compilingMs - last.compilingMs) * CPU_PER_COMPILING > cpuMs;
    boolean isSettled = !isCompiling && work >= LEAST_WORK && cpuMs * TIME_PER_CPU > lengthMs;
    if (isSettled && isStarting) {
      lostMs = last.cpuMs - (long) ((double) last.work * cpuMs / work);
    }
    // A service that was quiet after its boot starts anew with its traffic.
    isStarting = isCompiling || (isStarting && !isSettled);
    last = now;
    hasSettled |= isSettled;
    return hasSettled ? new Window(lengthMs, cpuMs, work, isSettled) : null;
  }

  /** The CPU time before it settled, less what the work of that time takes since. */
  long lostMs() {
    return lostMs;
  }
}
