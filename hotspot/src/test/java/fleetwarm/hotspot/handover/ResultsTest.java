package fleetwarm.hotspot.handover;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResultsTest {
  private static final long METHOD = 3;
  private static final int NEW_CODE = 7;

  private final Results results = new Results();
  private final FakeHoldings holdings = new FakeHoldings();

  @ParameterizedTest
  @CsvSource({"3, 0", "7, 0", "8, 1", "20, 1"})
  void handover_isJudgedOnce_byTheShareOfC2sNewCode(int shareAfter, int inVain) {
    results.watch(METHOD, 10);
    for (int i = 0; i < 5; i++) {
      results.add(FakeHoldings.windowWith(NEW_CODE, 0), holdings);
    }
    holdings.optimizedCode.put(METHOD, NEW_CODE);
    for (int i = 0; i < 10; i++) {
      results.add(FakeHoldings.windowWith(NEW_CODE, shareAfter), holdings);
    }

    assertThat(results.inVain()).isEqualTo(inVain);
  }
}
