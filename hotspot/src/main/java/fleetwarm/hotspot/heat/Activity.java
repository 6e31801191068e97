package fleetwarm.hotspot.heat;

import java.util.BitSet;

/**
 * Counts the samples that find a thread in C2's code for the service. Unlike the process's CPU time
 * they leave out the collector, the compilers, our threads and the JDK's timers. Any thread may
 * call it. See journal/when-a-seeder-is-done.md.
 */
public final class Activity {
  /** Code from before the seeder's hooks is not heard of, and a loop may stay in it for good. */
  private final BitSet foreign = new BitSet();

  private long samples;

  /** Hears of a compile of a method of the JDK's, or of ours. */
  public synchronized void leaveOut(int compileId) {
    foreign.set(compileId);
  }

  public synchronized long samples() {
    return samples;
  }

  synchronized void count(Sample sample) {
    for (int compileId : sample.compileIds()) {
      if (compileId >= 0 && !foreign.get(compileId)) {
        samples++;
        return;
      }
    }
  }
}
