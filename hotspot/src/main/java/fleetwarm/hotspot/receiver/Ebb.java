package fleetwarm.hotspot.receiver;

import fleetwarm.hotspot.machine.CpuTime;

/**
 * Tells when a flood of installs is over. In a large service a trickle goes on for minutes, so it
 * would be long until the last.
 */
final class Ebb {
  /** Of CPU time, since a service may idle between its boot and its first requests. */
  private static final long PERIOD_NS = 4_000_000_000L;

  private static final long CLOCK_PAUSE_NS = 1_000_000_000;
  private static final int FLOOD = 1000;

  /** A period with less than one in so many of the flood's installs ends it. */
  private static final int TRICKLE_DIVISOR = 100;

  private long nextClockNs = System.nanoTime() + CLOCK_PAUSE_NS;
  private long periodEndNs = PERIOD_NS;
  private long installsAtPeriod;
  private long installsAtEbb;

  /** Is given the count of all installs so far, and says yes once for each flood. */
  boolean hasCome(long installs, long nowNs) {
    if (nowNs - nextClockNs < 0 || installs - installsAtEbb < FLOOD) {
      return false;
    }
    nextClockNs = nowNs + CLOCK_PAUSE_NS;
    return endsFlood(installs, CpuTime.ofProcessNs());
  }

  boolean endsFlood(long installs, long cpuNs) {
    if (cpuNs < periodEndNs) {
      return false;
    }
    long flood = installs - installsAtEbb;
    boolean ends = flood >= FLOOD && installs - installsAtPeriod < flood / TRICKLE_DIVISOR;
    periodEndNs = cpuNs + PERIOD_NS;
    installsAtPeriod = installs;
    installsAtEbb = ends ? installs : installsAtEbb;
    return ends;
  }
}
