package fleetwarm.hotspot.install;

import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.record.VmProfile;
import fleetwarm.hotspot.vm.VmFlags;
import fleetwarm.hotspot.vm.VmMethod;

/**
 * Whether a profile has enough counts for C2 to use it. With fewer, C2 inlines next to nothing, and
 * that code stays for good. The VM's measure is a percentage of C2's thresholds, as they are when
 * it compiles.
 */
public final class Maturity {
  private static final long PERCENTAGE = VmFlags.addressOf("ProfileMaturityPercentage");

  /** Holds what it is while it is not waived. */
  private static final long USUAL = Raw.allocate(Integer.BYTES);

  /** Either is enough at the usual thresholds. */
  private static final int CALLS = 1000;

  private static final int TURNS = 8000;

  static {
    Raw.UNSAFE.putInt(USUAL, Raw.i4(PERCENTAGE));
  }

  private Maturity() {}

  public static boolean isReachedBy(VmMethod method) {
    VmProfile profile = VmProfile.of(method);
    return profile != null && (profile.calls() >= CALLS || profile.turns() >= TURNS);
  }

  /** While it is waived, C2 uses any profile. */
  public static void waive(boolean isWaived) {
    Raw.UNSAFE.putIntVolatile(null, PERCENTAGE, isWaived ? 0 : Raw.i4(USUAL));
  }

  static void waiveForGood(Procedure p) {
    p.store(Word.of(USUAL), 0, Word.ZERO, 4);
    p.store(Word.of(PERCENTAGE), 0, Word.ZERO, 4);
  }
}
