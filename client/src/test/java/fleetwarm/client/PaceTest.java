package fleetwarm.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What slow nodes cost a download, in time that the test counts. */
class PaceTest {
  private static final int ANSWER_BYTES = 100_000;
  private static final long MS = 1_000_000;

  @ParameterizedTest
  @CsvSource({"3, 0", "5, 0", "7, 0", "3, 500", "5, 500", "7, 500", "7, 20000"})
  void wholeMinority_stallsOrIsThin_costs200MsEach(int nodes, int bytesPerS) {
    Pace pace = new Pace(nodes);
    long lostNs = 0;
    int node = 0;
    for (int slow = 0; slow < nodes / 2; slow++) {
      assertThat(node).isEqualTo(slow);
      pace.begin(node, MS);
      int left = ANSWER_BYTES;
      for (long spentNs = 0; node == slow; node = pace.next(left, spentNs, left)) {
        long tickNs = pace.tickLeftNs();
        int bytes = (int) (bytesPerS * tickNs / (1_000 * MS));
        pace.add(bytes, tickNs);
        left -= bytes;
        spentNs += tickNs;
        lostNs += tickNs;
        assertThat(lostNs).isLessThanOrEqualTo((slow + 1) * 200L * MS);
      }
    }
    assertThat(node).isEqualTo(nodes / 2);
  }

  @ParameterizedTest
  @CsvSource({"50, 400", "900, 900", "1500, 8000"})
  void next_firstAnswerTookTwoSeconds_staysOnlyWhileAnswersAreSlow(long answerMs, long staysMs) {
    Pace pace = new Pace(3);
    pace.begin(0, MS);
    pace.expectBusyNodes(2_000L * MS);
    pace.noteAnswer(answerMs * MS);
    long spentNs = 0;
    while (pace.next(ANSWER_BYTES, spentNs, ANSWER_BYTES) == 0) {
      spentNs += pace.tickLeftNs();
      pace.add(1, pace.tickLeftNs());
    }
    assertThat(spentNs).isEqualTo(staysMs * MS);
  }
}
