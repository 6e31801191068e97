package fleetwarm.hotspot.seeder;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DisuseTest {
  private static final long BUSY = 8;
  private static final long QUIET = 16;
  private static final long LATE = 24;
  private static final long CALLS = 5_000_000;

  private final Disuse disuse = new Disuse();

  @BeforeEach
  void countOnce() {
    disuse.count(BUSY, CALLS, /* isTraffic= */ true);
    disuse.count(QUIET, CALLS, /* isTraffic= */ true);
  }

  @Test
  void has_afterTraffic_onlyWhatGotNoCall() {
    disuse.count(BUSY, CALLS + Disuse.ENOUGH_CALLS, /* isTraffic= */ true);

    assertThat(disuse.has(QUIET, CALLS)).isTrue();
    assertThat(disuse.has(QUIET, CALLS + 1)).isFalse();
  }

  @Test
  void has_withLittleTraffic_nothingHoweverOftenItIsCounted() {
    for (int i = 0; i < 3; i++) {
      disuse.count(BUSY, CALLS + Disuse.ENOUGH_CALLS / 2, /* isTraffic= */ true);
    }

    assertThat(disuse.has(QUIET, CALLS)).isFalse();
  }

  @Test
  void has_afterOurOwnCalls_nothing() {
    disuse.count(BUSY, 2 * CALLS, /* isTraffic= */ false);

    assertThat(disuse.has(QUIET, CALLS)).isFalse();
  }

  @Test
  void has_aMethodOfTheJdks_untilItsCallsAreMoreThanStrays() {
    disuse.count(LATE, 8_000, /* isTraffic= */ false);
    disuse.count(BUSY, 2 * CALLS, /* isTraffic= */ true);

    assertThat(disuse.count(LATE, 8_003, /* isTraffic= */ false)).isFalse();
    assertThat(disuse.has(LATE, 8_003)).isTrue();
    assertThat(disuse.has(LATE, 8_050)).isFalse();
  }

  @Test
  void has_noMethodThatItMetAfterTheTraffic() {
    disuse.count(BUSY, 2 * CALLS, /* isTraffic= */ true);
    disuse.count(LATE, 200, /* isTraffic= */ true);

    assertThat(disuse.has(LATE, 200)).isFalse();
  }
}
