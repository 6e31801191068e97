package fleetwarm.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeartbeatLagTest {
  private final HeartbeatLag lag = new HeartbeatLag();

  @Test
  void gaps_eachALittleTooLong_useUpThePatienceWithinAFew() {
    for (int i = 0; i < 3; i++) {
      lag.noteGap(700);
    }

    assertThat(800 - lag.excessMs()).isLessThan(700);
  }

  @Test
  void gaps_jitterAndDriftOfASoundNode_costNoPatience() {
    for (int i = 0; i < 40; i++) {
      lag.noteGap(i % 2 == 0 ? 755 : 255);
      assertThat(lag.excessMs()).isZero();
    }
  }
}
