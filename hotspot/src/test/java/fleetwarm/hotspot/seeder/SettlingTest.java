package fleetwarm.hotspot.seeder;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.hotspot.seeder.Settling.Phase;
import org.junit.jupiter.api.Test;

class SettlingTest {
  private static final long STEP_NS = 500_000_000;
  private static final long CPU_NS_PER_WORK = 500;

  private final Settling settling = new Settling(1);
  private long work;
  private long facts;
  private long nowNs;

  @Test
  void next_smallProgram_neverWaits() {
    assertThat(step(1_000, 300)).isEqualTo(Phase.OPENING);
    assertThat(step(Settling.OPENING_CPU_NS / CPU_NS_PER_WORK, 0)).isEqualTo(Phase.SETTLED);
    assertThat(stepsInWait(1_000_000, 100, 100)).isEqualTo(0);
  }

  @Test
  void next_smallProgramThatIdles_opensAtOnce() {
    step(1_000, 300);
    assertThat(step(1_000, 0)).isEqualTo(Phase.SETTLED);
  }

  /** Code from that moment would be published, and instances would keep it. */
  @Test
  void next_bootThatSharesItsCoreAndStallsForASecond_staysInTheOpening() {
    step(10_000, 15_000);
    assertThat(step(1_000_000, 0)).isEqualTo(Phase.OPENING);
    assertThat(step(1_000_000, 500)).isEqualTo(Phase.OPENING);
    assertThat(step(1_000_000, 30_000)).isEqualTo(Phase.PROFILING);
  }

  @Test
  void next_bootThenTraffic_waitsUntilHalfTheWorkBringsNothing() {
    boot();
    assertThat(stepsInWait(1_000_000, 5_000, 10)).isEqualTo(10);
    assertThat(stepsInWait(1_000_000, 0, 100)).isEqualTo(10);
  }

  @Test
  void next_aTenthOfTheLoad_waitsTenTimesAsLong() {
    boot();
    assertThat(stepsInWait(100_000, 1_000, 100)).isEqualTo(100);
    assertThat(stepsInWait(100_000, 0, 1_000)).isBetween(95L, 105L);
  }

  @Test
  void next_noTraffic_goesOnWaiting() {
    boot();
    assertThat(stepsInWait(10, 0, 5_000)).isEqualTo(5_000);
    assertThat(stepsInWait(1_000_000, 0, 100)).isZero();
  }

  @Test
  void next_burstOfTraffic_restsAndWaitsAgainForAnotherKind() {
    boot();
    assertThat(stepsInWait(1_000_000, 1_500, 10)).isEqualTo(10);
    assertThat(stepsInWait(10, 0, 100)).isEqualTo(Settling.REST_NS / STEP_NS - 1);
    assertThat(step(1_000_000, 30_000)).isEqualTo(Phase.PROFILING);
  }

  @Test
  void next_rarePathsAfterTheWait_doNotBeginAnother() {
    boot();
    stepsInWait(1_000_000, 0, 100);
    assertThat(stepsInWait(1_000_000, 50, 100)).isEqualTo(0);
  }

  @Test
  void next_newClassesForEver_stopsWaitingForGood() {
    boot();
    assertThat(stepsInWait(1_000_000, 50_000, 10_000))
        .isEqualTo(Settling.MOST_CPU_NS / (1_000_000 * CPU_NS_PER_WORK) - 1);
  }

  private void boot() {
    assertThat(step(10_000, 5_000)).isEqualTo(Phase.OPENING);
    assertThat(step(10_000, 5_000)).isEqualTo(Phase.OPENING);
    assertThat(step(480_000, 90_000)).isEqualTo(Phase.PROFILING);
  }

  private long stepsInWait(long moreWork, long moreFacts, int steps) {
    int held = 0;
    for (int i = 0; i < steps; i++) {
      held += step(moreWork, moreFacts) == Phase.PROFILING ? 1 : 0;
    }
    return held;
  }

  private Phase step(long moreWork, long moreFacts) {
    work += moreWork;
    facts += moreFacts;
    nowNs += STEP_NS;
    return settling.next(work, facts, /* cpuNs= */ work * CPU_NS_PER_WORK, nowNs);
  }
}
