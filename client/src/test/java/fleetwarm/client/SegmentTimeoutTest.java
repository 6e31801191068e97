package fleetwarm.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentTimeoutTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 5, 7})
  void feed_wholeMinorityIsThin_isPassedWellWithinTwoSeconds(int nodes) {
    SegmentTimeout timeout = new SegmentTimeout(nodes);
    long lostMs = 0;
    for (int thin = 0; thin < nodes / 2; thin++) {
      lostMs += timeout.ms(20);
      assertThat(timeout.expired(true)).as("moves on at once").isTrue();
    }
    assertThat(lostMs).isLessThan(1_500);
  }

  @Test
  void feed_allLinksAreSlow_waitsEverLonger() {
    assertThat(waits(true, 200))
        .containsExactly(
            1_000L, 800L, 800L, 1_000L, 2_000L, 4_000L, 8_000L, 16_000L, 32_000L, 60_000L);
  }

  @Test
  void pack_timesOut_isNeverHurried() {
    assertThat(waits(false, 0)).startsWith(1_000L, 1_000L, 2_000L);
    assertThat(new SegmentTimeout(7).expired(false)).isFalse();
  }

  private static List<Long> waits(boolean inFeed, long answerMs) {
    SegmentTimeout timeout = new SegmentTimeout(7);
    List<Long> waits = new ArrayList<>();
    for (int i = 0; i < 10; i++) {
      waits.add(timeout.ms(answerMs));
      timeout.expired(inFeed);
    }
    return waits;
  }
}
