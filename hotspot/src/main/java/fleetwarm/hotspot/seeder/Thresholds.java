package fleetwarm.hotspot.seeder;

import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.vm.VmFlags;

/**
 * The JVM's rules for when to profile and when to compile, as a seeder needs them. C2 is held by
 * its thresholds. {@code TieredStopAtLevel} would do as much, but C1 reads that in mid-compile.
 */
final class Thresholds {
  private static final String[] OF_C2 = {
    "Tier4InvocationThreshold",
    "Tier4MinInvocationThreshold",
    "Tier4CompileThreshold",
    "Tier4BackEdgeThreshold"
  };

  /** In a smaller one, the code that profiles could leave no room for C2's. */
  private static final long LEAST_CODE_CACHE_BYTES = 64 << 20;

  private static final int ANY_BACKLOG = 100_000;
  private static final int MAJOR_PERCENT = 40;

  private final long[] addresses = new long[OF_C2.length];
  private final long[] usual = new long[OF_C2.length];
  private final boolean mayHold;

  Thresholds() {
    boolean given =
        VmFlags.isGiven("CompileThresholdScaling") || VmFlags.isGiven("CompilationMode");
    for (int i = 0; i < OF_C2.length; i++) {
      addresses[i] = VmFlags.addressOf(OF_C2[i]);
      usual[i] = Raw.word(addresses[i]);
      given |= VmFlags.isGiven(OF_C2[i]);
    }
    mayHold =
        !given
            && VmFlags.isOn("TieredCompilation")
            && VmFlags.get("ReservedCodeCacheSize") >= LEAST_CODE_CACHE_BYTES;
  }

  /** Not against the operator's own thresholds, and only while C1's code can do the serving. */
  boolean mayHold() {
    return mayHold;
  }

  /**
   * A profile usually begins after some hundred calls. Code made from it lacks the paths that only
   * a young process takes, and each instance would lose that code during its boot.
   */
  static void profileFromTheFirstCall() {
    setUnlessGiven("Tier0ProfilingStartPercentage", 0);
    setUnlessGiven("Tier0InvokeNotifyFreqLog", 0);
    // Otherwise the JVM stops profiling while C2 has a backlog.
    setUnlessGiven("Tier0Delay", ANY_BACKLOG);
    setUnlessGiven("Tier3DelayOn", ANY_BACKLOG);
  }

  /** With a whole profile, a receiver is worth a test of its own long before it has 90%. */
  static void trustReceivers() {
    setUnlessGiven("TypeProfileMajorReceiverPercent", MAJOR_PERCENT);
  }

  /** It allocates nothing, so that a full heap cannot keep C2 held. */
  void hold(boolean held) {
    for (int i = 0; i < addresses.length; i++) {
      Raw.UNSAFE.putLongVolatile(null, addresses[i], held ? Integer.MAX_VALUE : usual[i]);
    }
  }

  private static void setUnlessGiven(String flag, long value) {
    if (!VmFlags.isGiven(flag)) {
      VmFlags.set(flag, value);
    }
  }
}
