package fleetwarm.hotspot.receiver;

import fleetwarm.hotspot.install.Maturity;
import fleetwarm.hotspot.install.Training;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.vm.VmFlags;

/**
 * Holds the JVM's own compilers back while code is coming in. During a boot they would compile what
 * is about to be installed, and what only the boot runs. See journal/down-to-the-floor.md.
 */
final class Brake {
  /** With the pause between two looks, it lets go within 200 ms of the last progress. */
  static final long HOLD_NS = 150_000_000;

  /** Fewer entries than this within that time are a trickle, which must not starve the rest. */
  private static final int PROGRESS = 6;

  /** C1 takes as long for a method as the interpreter loses in about two thousand calls of it. */
  private static final int FOR_C1 = 10;

  private static final int FOR_C2 = 100;
  private static final String[] THRESHOLDS = {
    "InvocationThreshold", "MinInvocationThreshold", "CompileThreshold", "BackEdgeThreshold"
  };

  /** Those of C1 and then of C2: where each is, and its usual value. */
  private final long[] addresses = new long[2 * THRESHOLDS.length];

  private final long[] usual = new long[addresses.length];
  private boolean on;
  private boolean hasBeenOn;
  private long pulledNs;
  private int progress;
  private long untilNs = System.nanoTime();

  Brake() {
    for (int i = 0; i < addresses.length; i++) {
      addresses[i] =
          VmFlags.addressOf(
              (i < THRESHOLDS.length ? "Tier3" : "Tier4") + THRESHOLDS[i % THRESHOLDS.length]);
      usual[i] = Raw.word(addresses[i]);
    }
  }

  /** Counts entries that have gone in. */
  void progress(int entries, long nowNs) {
    if (nowNs - untilNs >= 0) {
      progress = 0;
      untilNs = nowNs + HOLD_NS;
      set(false);
    }
    progress += entries;
    if (progress >= PROGRESS) {
      progress = 0;
      untilNs = nowNs + HOLD_NS;
      hasBeenOn = true;
      pulledNs = nowNs;
      set(true);
    }
  }

  boolean isOn() {
    return on;
  }

  boolean wasOnSince(long thenNs) {
    return hasBeenOn && pulledNs - thenNs >= 0;
  }

  /** When it must next hear of progress, if it is on. */
  long untilNs() {
    return untilNs;
  }

  void set(boolean wanted) {
    for (int i = 0; wanted != on && i < addresses.length; i++) {
      // A long loop is worth C1's time at once.
      int factor =
          !wanted || i == THRESHOLDS.length - 1 ? 1 : i < THRESHOLDS.length ? FOR_C1 : FOR_C2;
      Raw.UNSAFE.putLongVolatile(
          null, addresses[i], Math.min(usual[i] * factor, Integer.MAX_VALUE));
    }
    // It would rise with C2's thresholds, and spoil the compiles that are in the queue.
    Maturity.waive(wanted);
    Training.hide(wanted);
    on = wanted;
  }
}
