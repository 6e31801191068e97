package fleetwarm.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.protocol.Savings.Estimate;
import org.junit.jupiter.api.Test;

class SavingsTest {
  @Test
  void verdict_intervalThatAllowsASlowBuild_isUnknown() {
    assertThat(verdict(false, new Estimate(0.89, 0.78, 1.02))).isEqualTo("unknown");
    assertThat(verdict(false, new Estimate(1.05, 0.74, 1.49))).isEqualTo("unknown");
  }

  @Test
  void verdict_narrowInterval_isOkOrSlow() {
    assertThat(verdict(false, new Estimate(1.01, 0.97, 1.05))).isEqualTo("ok");
    assertThat(verdict(true, new Estimate(0.94, 0.92, 0.96))).isEqualTo("slow");
  }

  private static String verdict(boolean isSlow, Estimate speed) {
    Estimate none = new Estimate(0, 0, 0);
    var figures = new Savings.Figures(isSlow, speed, none, 0, 0, 0, 0, none);
    return new Savings.Build(Hash.of(new byte[1]), 100, 0, 11, 2, figures).verdict();
  }
}
