package fleetwarm.hotspot.measure;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.protocol.Hash;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PeriodsTest {
  private static final Hash BUILD = Hash.of(new byte[1]);
  private static final long HOUR_MS = 3_600_000;

  /** When its windows end in the second hour. Each wake comes a millisecond early. */
  private static List<Long> endsOf(Hash build, long launchMs) {
    List<Long> ends = new ArrayList<>();
    for (long nowMs = launchMs; nowMs < 2 * HOUR_MS; ) {
      nowMs += Periods.restMs(build, nowMs - launchMs, nowMs) - 1;
      if (nowMs > HOUR_MS) {
        ends.add(nowMs);
      }
    }
    return ends;
  }

  @Test
  void instances_launchedAtAnyTime_endTheirWindowsTogether() {
    assertThat(endsOf(BUILD, 0)).hasSizeBetween(11, 13).isEqualTo(endsOf(BUILD, 777_777));
  }

  @Test
  void builds_reportAtDifferentTimes() {
    assertThat(endsOf(BUILD, 0)).doesNotContainAnyElementsOf(endsOf(Hash.of(new byte[2]), 0));
  }
}
