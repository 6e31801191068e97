package fleetwarm.hotspot.heritage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RipeningTest {
  private static final long SECOND = 1_000_000_000;
  private static final int HOT = 100;
  private static final int NEVER = 600;

  /** With little traffic, methods ripen so few at a time that C2 is asked for each at once. */
  @ParameterizedTest
  @CsvSource({
    "90, 0, 0.0, 0",
    "60, 1, 0.5, 30", // It goes on while more ripen.
    "60, 0, 0.5, 10",
    "60, 0, 0.1, 600", // The traffic is yet to come.
    "40, 0, 0.5, 600"
  })
  void wait_endsWithNineTenths_orWithHalfOnceABusyServiceBringsNoMore(
      int ripe, int morePerSecond, double busyCores, int endsAt) {
    Ripening ripening = new Ripening();
    int second = 0;

    while (second < NEVER
        && !ripening.isThrough(
            ripe + morePerSecond * second,
            HOT,
            /* hasAskedForAll= */ true,
            second * SECOND,
            (long) (busyCores * second * SECOND))) {
      second++;
    }

    assertThat(second).isEqualTo(endsAt);
  }
}
