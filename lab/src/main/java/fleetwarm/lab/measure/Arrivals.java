package fleetwarm.lab.measure;

import java.util.Arrays;

/** Counts answers as they arrive. One thread adds while others read. */
final class Arrivals {
  private final long launchNs = System.nanoTime();
  private final long cycleLength;
  private int[] servedInTick = new int[1024];
  private long total;

  Arrivals(long cycleLength) {
    this.cycleLength = cycleLength;
  }

  synchronized void add(int answers) {
    int tick = now();
    if (tick >= servedInTick.length) {
      servedInTick = Arrays.copyOf(servedInTick, 2 * tick);
    }
    servedInTick[tick] += answers;
    total += answers;
  }

  synchronized long total() {
    return total;
  }

  synchronized Curve curve() {
    return new Curve(launchNs, Arrays.copyOf(servedInTick, now()), cycleLength);
  }

  private int now() {
    return (int) ((System.nanoTime() - launchNs) / Curve.TICK_NS);
  }
}
