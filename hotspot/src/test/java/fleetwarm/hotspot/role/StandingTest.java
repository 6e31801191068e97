package fleetwarm.hotspot.role;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.protocol.Census;
import fleetwarm.protocol.Run.State;
import fleetwarm.protocol.Stance;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class StandingTest {
  private final List<State> notes = new ArrayList<>();
  private final Standing standing = new Standing((state, detail) -> notes.add(state));

  @ParameterizedTest
  @EnumSource(names = {"UNABLE", "FAILED"})
  void failure_showsInNoteBidAndCensus_whateverFollows(State failure) {
    standing.madeCode();
    standing.reach(failure, "");
    standing.reach(State.SAVING, "");
    standing.reach(State.SEEDED, "");
    standing.completed();

    assertThat(notes).containsExactly(failure);
    assertThat(standing.stance(Stance.DONE)).isEqualTo(Stance.QUIT);
    assertThat(standing.inCensus()).isNotEqualTo(Census.SEEDING);
  }

  @Test
  void lackOfRoom_endsAnOpenRun_andShowsInTheCensus() {
    standing.runOutOfRoom();

    assertThat(notes).containsExactly(State.UNABLE);
    assertThat(standing.inCensus()).isEqualTo(Census.NO_ROOM_TO_SEED);
  }

  @Test
  void lackOfRoom_leavesAFinalNote() {
    standing.reach(State.SEEDED, "");
    standing.runOutOfRoom();

    assertThat(notes).containsExactly(State.SEEDED);
  }

  @Test
  void finalNote_makesItDone_untilItsBuildIsRetired() {
    standing.madeCode();
    standing.reach(State.SEEDED, "");
    assertThat(standing.stance(Stance.IDLE)).isEqualTo(Stance.DONE);

    standing.startOver();
    assertThat(standing.stance(Stance.IDLE)).isEqualTo(Stance.IDLE);

    standing.reach(State.SEEDED, "");
    assertThat(notes).containsExactly(State.SEEDED, State.SEEDED);
  }

  @Test
  void exitWithoutEvidence_isDoneOnlyWithCode_andGetsNoFinalNote() {
    standing.reach(State.ENDED, "");
    standing.completed();
    assertThat(standing.stance(Stance.QUIT)).isEqualTo(Stance.QUIT);

    standing.madeCode();
    standing.reach(State.SEEDED, "");

    assertThat(standing.stance(Stance.QUIT)).isEqualTo(Stance.DONE);
    assertThat(notes).containsExactly(State.ENDED);
  }
}
