package fleetwarm.hotspot.seeder;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PatienceTest {
  private static final long TRY_NS = 50_000_000;

  private final Patience patience = new Patience(0);

  @Test
  void lasts_throughPausesOfTheProcess() {
    for (int pause = 1; pause <= 10; pause++) {
      assertThat(patience.lasts(2 * pause * Patience.MOST_NS)).isTrue();
    }
  }

  @Test
  void lasts_forAMinuteOfTries() {
    long nowNs = 0;
    while (patience.lasts(nowNs) && nowNs < 2 * Patience.MOST_NS) {
      nowNs += TRY_NS;
    }

    assertThat(nowNs).isEqualTo(Patience.MOST_NS);
  }
}
