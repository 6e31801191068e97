package fleetwarm.hotspot.receiver;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.hotspot.vm.VmFlags;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** On this JVM's own thresholds, with a clock of the test's. */
final class BrakeTest {
  private static final String C2_CALLS = "Tier4InvocationThreshold";

  private final long usual = VmFlags.get(C2_CALLS);
  private final Brake brake = new Brake();
  private final long startNs = brake.untilNs();

  @AfterEach
  void release() {
    brake.set(false);
  }

  @Test
  void progress_manyEntries_holdsC2BackUntilTheyStop() {
    brake.progress(100, startNs);
    brake.progress(100, startNs + Brake.HOLD_NS - 1);
    brake.progress(0, startNs + Brake.HOLD_NS);
    assertThat(VmFlags.get(C2_CALLS)).isEqualTo(100 * usual);

    brake.progress(0, startNs + 2 * Brake.HOLD_NS);
    assertThat(VmFlags.get(C2_CALLS)).isEqualTo(usual);
  }

  /**
   * C2 goes on with its queue meanwhile, and would inline nothing by a profile with fewer calls.
   */
  @Test
  void set_doesNotRaiseTheCallsThatAProfileNeeds() {
    long needed = callsForAProfile();

    brake.set(true);
    assertThat(callsForAProfile()).isLessThanOrEqualTo(needed);

    brake.set(false);
    assertThat(callsForAProfile()).isEqualTo(needed);
  }

  private static long callsForAProfile() {
    return VmFlags.get(C2_CALLS) * VmFlags.get("ProfileMaturityPercentage") / 100;
  }

  @Test
  void progress_aTrickle_leavesC2Alone() {
    for (int i = 0; i < 20; i++) {
      brake.progress(1, startNs + i * Brake.HOLD_NS / 2);
      assertThat(VmFlags.get(C2_CALLS)).isEqualTo(usual);
    }
  }
}
