package fleetwarm.hotspot.seeder;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PaceTest {
  @Test
  void allows_spareTime_givesC2NearlyAllOfIt() {
    assertThat(batchesIn(660, 2, 0.5)).isEqualTo(600);
  }

  @Test
  void allows_noSpareTime_givesC2AThird() {
    assertThat(batchesIn(660, 2, 1.4)).isEqualTo(220);
  }

  /** Each batch takes one step. */
  private static int batchesIn(int steps, int cores, double busyCores) {
    Pace pace = new Pace(cores, 0, 0);
    int batches = 0;
    for (int step = 1; step <= steps; step++) {
      long nowNs = step * Pace.WINDOW_NS;
      batches += pace.allows(nowNs, (long) (busyCores * nowNs)) ? 1 : 0;
    }
    return batches;
  }
}
