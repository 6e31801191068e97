package fleetwarm.hotspot.receiver;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class EbbTest {
  @Test
  void eachFlood_endsOnce_thoughATrickleGoesOn() {
    assertThat(ebbsOf(3000, 500, 20, 20, 20, 4000, 100, 5, 5)).containsExactly(2, 7);
  }

  @Test
  void smallProgram_hasNoFlood() {
    assertThat(ebbsOf(300, 0, 0, 0)).isEmpty();
  }

  /** The periods that end a flood, of some with so many installs. */
  private static List<Integer> ebbsOf(int... periods) {
    Ebb ebb = new Ebb();
    List<Integer> ebbs = new ArrayList<>();
    long installs = 0;
    for (int period = 0; period < periods.length; period++) {
      installs += periods[period];
      long cpuNs = (period + 1) * 5_000_000_000L;
      if (ebb.endsFlood(installs, cpuNs)) {
        ebbs.add(period);
      }
      assertThat(ebb.endsFlood(installs, cpuNs + 1)).isFalse();
    }
    return ebbs;
  }
}
