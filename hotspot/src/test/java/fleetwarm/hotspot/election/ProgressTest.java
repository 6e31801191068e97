package fleetwarm.hotspot.election;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.protocol.Stance;
import org.junit.jupiter.api.Test;

class ProgressTest {
  private static final long S = 1_000_000_000;

  private final Progress progress = new Progress(0);

  @Test
  void judge_noTraffic_isIdleUntilCodeComes() {
    assertThat(progress.judge(30, false, 5 * S, 5 * S)).isEqualTo(Stance.SEEDING);
    assertThat(progress.judge(30, false, 6 * S, 60 * S)).isEqualTo(Stance.IDLE);
    assertThat(progress.judge(90, false, 16 * S, 70 * S)).isEqualTo(Stance.SEEDING);
  }

  @Test
  void judge_onlyATrickleUnderLoad_isDoneOnceAllIsSaved() {
    assertThat(progress.judge(1_000, false, 200 * S, 200 * S)).isEqualTo(Stance.SEEDING);
    assertThat(progress.judge(1_020, false, 240 * S, 240 * S)).isEqualTo(Stance.SEEDING);
    assertThat(progress.judge(1_040, true, 250 * S, 250 * S)).isEqualTo(Stance.SEEDING);
    assertThat(progress.judge(1_040, false, 251 * S, 251 * S)).isEqualTo(Stance.DONE);
  }

  @Test
  void judge_busyWithNothingPublished_isNeverDone() {
    assertThat(progress.judge(0, false, 600 * S, 600 * S)).isEqualTo(Stance.IDLE);
  }
}
