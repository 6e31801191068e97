package fleetwarm.hotspot.seeder;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExtraCompilersTest {
  /** With so many threads that all want a core, each runs for its even share of the time. */
  @ParameterizedTest
  @CsvSource({"1, 1, 3", "1, 3, 3", "1, 8, 3", "1, 200, 4", "2, 2, 3", "2, 4, 3", "2, 12, 4"})
  void threadsFor_givesC2TwoFifthsOfTheBusyThreads_andThreeAtLeast(
      int cores, int busyThreads, int threads) {
    assertThat(ExtraCompilers.threadsFor(cores, cores, busyThreads - cores)).isEqualTo(threads);
  }
}
