package fleetwarm.hotspot.handover;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExcessesTest {
  private static final int CODE = 7;

  private final Excesses excesses = new Excesses();
  private final FakeHoldings holdings = new FakeHoldings();

  @ParameterizedTest
  @CsvSource({"18, 68, 0, 1", "2, 10, 0, 6", "0, 8, 0, 3", "2, 14, 1, 6"})
  void excess_isProven_theSoonerTheLargerItIs(int seeders, int own, int inVain, int windows) {
    holdings.seedersShares.put(CODE, seeders);
    for (int i = 1; i < windows; i++) {
      assertThat(add(own, inVain)).isEmpty();
    }

    assertThat(add(own, inVain)).containsExactly(CODE);
  }

  @ParameterizedTest
  @CsvSource({"50, 100, 0", "0, 4, 0", "2, 10, 1", "1000, 900, 0"})
  void smallExcessOrLocalCode_isNeverProven(int seeders, int own, int inVain) {
    holdings.seedersShares.put(CODE, seeders);
    for (int i = 0; i < 100; i++) {
      assertThat(add(own, inVain)).isEmpty();
    }
  }

  @Test
  void burst_isForgotten() {
    holdings.seedersShares.put(CODE, 2);
    assertThat(add(900, 0)).containsExactly(CODE);

    assertThat(add(2, 0)).isEmpty();
    assertThat(add(2, 0)).isEmpty();
    assertThat(add(15, 0)).isEmpty();
  }

  private List<Integer> add(int charges, int inVain) {
    return excesses.add(FakeHoldings.windowWith(CODE, charges), holdings, inVain);
  }
}
