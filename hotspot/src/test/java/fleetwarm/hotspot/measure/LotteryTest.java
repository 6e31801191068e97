package fleetwarm.hotspot.measure;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LotteryTest {
  @ParameterizedTest
  @CsvSource({"99, 0, 0", "200, 5, 6", "800, 16, 17.5", "4000, 28, 31"})
  void rollout_getsFewControls(int instances, double least, double most) {
    Random random = new Random(1);
    int controls = 0;
    for (int start = 0; start < 1_000 * instances; start++) {
      Lottery lottery = new Lottery(Lottery.BY_SIZE, random.nextDouble());
      lottery.see(1 + start % instances);
      controls += lottery.isControl() ? 1 : 0;
    }
    assertThat(controls / 1e3).isBetween(least, most);
  }

  @Test
  void buildThatGrows_measuresItsEarlyInstancesButLeavesThemWarm() {
    Lottery lottery = new Lottery(Lottery.BY_SIZE, 0);
    lottery.see(3);
    assertThat(lottery.isMeasured()).isFalse();
    lottery.see(300);
    assertThat(lottery.isMeasured()).isTrue();
    assertThat(lottery.isControl()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "100, 0.999, 0, false",
    "100, 0.999, 1, true",
    "0, 0, 500, false",
    "30, 0.29, 2, true"
  })
  void percentage_holdsOnceTheCacheAnswers(int percent, double lot, int crowd, boolean isControl) {
    Lottery lottery = new Lottery(percent, lot);
    lottery.see(crowd);
    assertThat(lottery.isControl()).isEqualTo(isControl);
    assertThat(lottery.isMeasured()).isEqualTo(crowd > 0);
  }
}
