package fleetwarm.hotspot.election;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.hotspot.role.Role.Output;
import fleetwarm.protocol.Stance;
import org.junit.jupiter.api.Test;

class ProgressTest {
  private static final long S = 1_000_000_000;

  private final Progress progress = new Progress(0);
  private long samples;
  private long serviceNs;

  /** The service's code has run since the last call. */
  private Stance busy(int methods, boolean hasMore, boolean isKnown, long cpuNs, long nowNs) {
    samples += 200;
    return judge(methods, hasMore, isKnown, cpuNs, nowNs);
  }

  private Stance judge(int methods, boolean hasMore, boolean isKnown, long cpuNs, long nowNs) {
    return progress.judge(new Output(methods, hasMore, isKnown, samples), cpuNs, serviceNs, nowNs);
  }

  @Test
  void judge_noTraffic_isIdleUntilCodeComes() {
    assertThat(busy(30, false, false, 5 * S, 5 * S)).isEqualTo(Stance.SEEDING);
    assertThat(busy(30, false, false, 6 * S, 60 * S)).isEqualTo(Stance.IDLE);
    assertThat(busy(90, false, false, 16 * S, 70 * S)).isEqualTo(Stance.SEEDING);
  }

  @Test
  void judge_onlyATrickleUnderLoad_isDoneOnceAllIsSaved() {
    assertThat(busy(1_000, false, false, 200 * S, 200 * S)).isEqualTo(Stance.SEEDING);
    assertThat(busy(1_020, false, false, 240 * S, 240 * S)).isEqualTo(Stance.SEEDING);
    assertThat(busy(1_040, true, false, 250 * S, 250 * S)).isEqualTo(Stance.SEEDING);
    assertThat(busy(1_040, false, false, 251 * S, 251 * S)).isEqualTo(Stance.DONE);
  }

  @Test
  void judge_anHeirWithTraffic_isDoneOnceAllIsSaved() {
    assertThat(busy(900, true, true, S, S)).isEqualTo(Stance.SEEDING);
    assertThat(busy(4_000, false, true, S, 2 * S)).isEqualTo(Stance.DONE);
  }

  @Test
  void judge_busyWithNothingPublished_isNeverDone() {
    assertThat(busy(0, false, false, 600 * S, 600 * S)).isEqualTo(Stance.IDLE);
  }

  @Test
  void judge_endOfABootAndThenOnlyOtherWork_isIdleUntilTheServiceRuns() {
    busy(900, false, false, 20 * S, 20 * S);
    busy(900, false, false, 26 * S, 26 * S);
    assertThat(judge(900, false, false, 600 * S, 600 * S)).isEqualTo(Stance.IDLE);
    assertThat(busy(900, false, false, 601 * S, 601 * S)).isEqualTo(Stance.DONE);
  }

  @Test
  void judge_serviceThatWorksInNativeCode_isDoneAfterTheQuietSpell() {
    judge(900, false, false, 20 * S, 20 * S);
    serviceNs = 6 * S;
    assertThat(judge(900, false, false, 26 * S, 26 * S)).isEqualTo(Stance.SEEDING);
    serviceNs = 10 * S;
    assertThat(judge(900, false, false, 30 * S, 30 * S)).isEqualTo(Stance.DONE);
  }

  @Test
  void judge_anHeirWhoseBootEndsInItsSweep_isNotDone() {
    busy(900, true, true, 20 * S, 20 * S);
    serviceNs = S; // As when a compiler's thread has ended.
    assertThat(judge(900, false, true, 21 * S, 21 * S)).isEqualTo(Stance.SEEDING);
    assertThat(judge(900, false, true, 60 * S, 60 * S)).isEqualTo(Stance.IDLE);
  }

  @Test
  void judge_trafficAfterAnIdleHour_waitsNoLongerForThat() {
    busy(4_000, false, false, 40 * S, 3_600 * S);
    assertThat(busy(4_000, false, false, 50 * S, 3_610 * S)).isEqualTo(Stance.DONE);
  }
}
