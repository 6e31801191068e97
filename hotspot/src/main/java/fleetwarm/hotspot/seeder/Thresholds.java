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

  /** Without the last two, the JVM stops profiling while C2 has a backlog. */
  private static final String[] OF_PROFILES = {
    "Tier0ProfilingStartPercentage", "Tier0InvokeNotifyFreqLog", "Tier0Delay", "Tier3DelayOn"
  };

  /** In a smaller one, the code that profiles could leave no room for C2's. */
  private static final long LEAST_CODE_CACHE_BYTES = 64 << 20;

  private static final int ANY_BACKLOG = 100_000;
  private static final int MAJOR_PERCENT = 40;

  private final Usual ofC2 = new Usual(OF_C2);
  private final Usual ofProfiles = new Usual(OF_PROFILES);
  private final boolean mayHold;

  Thresholds() {
    boolean given =
        VmFlags.isGiven("CompileThresholdScaling") || VmFlags.isGiven("CompilationMode");
    for (String flag : OF_C2) {
      given |= VmFlags.isGiven(flag);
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
    long[] values = {0, 0, ANY_BACKLOG, ANY_BACKLOG};
    for (int i = 0; i < values.length; i++) {
      VmFlags.setUnlessGiven(OF_PROFILES[i], values[i]);
    }
  }

  void profileAsUsual() {
    ofProfiles.restore();
  }

  /** Brings back the JVM's own rules, as nobody makes room for more profiles from now on. */
  void restore() {
    ofC2.restore();
    ofProfiles.restore();
  }

  /** With a whole profile, a receiver is worth a test of its own long before it has 90%. */
  static void trustReceivers() {
    VmFlags.setUnlessGiven("TypeProfileMajorReceiverPercent", MAJOR_PERCENT);
  }

  /** It allocates nothing, so that a full heap cannot keep C2 held. */
  void hold(boolean held) {
    if (!held) {
      ofC2.restore();
      return;
    }
    for (long address : ofC2.addresses) {
      Raw.UNSAFE.putLongVolatile(null, address, Integer.MAX_VALUE);
    }
  }

  /** The values that some flags had at first. */
  private static final class Usual {
    final long[] addresses;
    private final long[] values;

    Usual(String[] flags) {
      addresses = new long[flags.length];
      values = new long[flags.length];
      for (int i = 0; i < flags.length; i++) {
        addresses[i] = VmFlags.addressOf(flags[i]);
        values[i] = Raw.word(addresses[i]);
      }
    }

    void restore() {
      for (int i = 0; i < addresses.length; i++) {
        Raw.UNSAFE.putLongVolatile(null, addresses[i], values[i]);
      }
    }
  }
}
