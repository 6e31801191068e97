package fleetwarm.hotspot.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import fleetwarm.hotspot.vm.VmFlags;
import org.junit.jupiter.api.Test;

class HeapSizingTest {
  @Test
  void fitInto_littleRoom_holdsG1BackUntilItIsLetGo() {
    assumeTrue(VmFlags.isOn("UseG1GC"));
    long step = VmFlags.get("G1ExpandByPercentOfAvailable");
    long ratio = VmFlags.get("GCTimeRatio");

    HeapSizing.fitInto(50 << 20);
    assertThat(VmFlags.get("G1ExpandByPercentOfAvailable")).isZero();
    assertThat(VmFlags.get("GCTimeRatio")).isLessThan(ratio).isPositive();

    HeapSizing.letGo();
    assertThat(VmFlags.get("G1ExpandByPercentOfAvailable")).isEqualTo(step).isPositive();
    assertThat(VmFlags.get("GCTimeRatio")).isEqualTo(ratio);
  }
}
