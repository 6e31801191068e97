package fleetwarm.hotspot.election;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StarvationTest {
  private static final long MS = 1_000_000;

  private final Starvation starvation = new Starvation();
  private long nowNs = -5_000 * MS;
  private long cpuNs;

  private boolean starvesAfter(int seconds, boolean waits, long cpuMsEachSecond) {
    boolean starves = false;
    for (int second = 0; second < seconds; second++) {
      nowNs += 1_000 * MS;
      cpuNs += cpuMsEachSecond * MS;
      starves = starvation.judge(waits, cpuNs, nowNs);
    }
    return starves;
  }

  @Test
  void judge_waitWithoutTraffic_starvesAfterTenSecondsUntilSomeComes() {
    assertThat(starvesAfter(60, /* waits= */ true, 100)).isFalse();
    assertThat(starvesAfter(5, /* waits= */ true, 5)).isFalse();
    assertThat(starvesAfter(10, /* waits= */ true, 5)).isTrue();
    assertThat(starvesAfter(1, /* waits= */ true, 900)).isFalse();
  }

  @Test
  void judge_restWithoutAWait_doesNotCount() {
    assertThat(starvesAfter(60, /* waits= */ false, 0)).isFalse();
    assertThat(starvesAfter(5, /* waits= */ true, 0)).isFalse();
  }
}
