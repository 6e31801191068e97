package fleetwarm.hotspot.election;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.hotspot.role.Role.Output;
import fleetwarm.protocol.Stance;
import org.junit.jupiter.api.Test;

class ProgressTest {
  private static final long S = 1_000_000_000;

  private final Progress progress = new Progress(0);

  @Test
  void judge_noTraffic_isIdleUntilCodeComes() {
    assertThat(progress.judge(new Output(30, false, false), 5 * S, 5 * S))
        .isEqualTo(Stance.SEEDING);
    assertThat(progress.judge(new Output(30, false, false), 6 * S, 60 * S)).isEqualTo(Stance.IDLE);
    assertThat(progress.judge(new Output(90, false, false), 16 * S, 70 * S))
        .isEqualTo(Stance.SEEDING);
  }

  @Test
  void judge_onlyATrickleUnderLoad_isDoneOnceAllIsSaved() {
    assertThat(progress.judge(new Output(1_000, false, false), 200 * S, 200 * S))
        .isEqualTo(Stance.SEEDING);
    assertThat(progress.judge(new Output(1_020, false, false), 240 * S, 240 * S))
        .isEqualTo(Stance.SEEDING);
    assertThat(progress.judge(new Output(1_040, true, false), 250 * S, 250 * S))
        .isEqualTo(Stance.SEEDING);
    assertThat(progress.judge(new Output(1_040, false, false), 251 * S, 251 * S))
        .isEqualTo(Stance.DONE);
  }

  @Test
  void judge_anHeirWithTraffic_isDoneOnceAllIsSaved() {
    assertThat(progress.judge(new Output(900, true, true), S, S)).isEqualTo(Stance.SEEDING);
    assertThat(progress.judge(new Output(4_000, false, true), S, 2 * S)).isEqualTo(Stance.DONE);
  }

  @Test
  void judge_busyWithNothingPublished_isNeverDone() {
    assertThat(progress.judge(new Output(0, false, false), 600 * S, 600 * S))
        .isEqualTo(Stance.IDLE);
  }
}
