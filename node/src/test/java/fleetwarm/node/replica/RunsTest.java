package fleetwarm.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class RunsTest {
  /** Run 1 ended at record 10 and run 2, which was verified, at 20. Run 3 is the present one. */
  private final Runs runs = Runs.first(1).next(10, 2).verified().next(20, 3);

  @Test
  void translate_positionPastTheEndOfItsRun_goesBackToThatEnd() {
    assertThat(runs.translate(new Position(2, 15))).isEqualTo(15);
    assertThat(runs.translate(new Position(2, 25))).isEqualTo(20);
    assertThat(runs.translate(new Position(3, 25))).isEqualTo(25);
    assertThat(runs.translate(new Position(99, 25))).isZero();
  }

  @Test
  void areBehind_peerReadFurther_isTrue() {
    assertThat(runs.areBehind(List.of(new Position(2, 21)))).isTrue();
    assertThat(runs.areBehind(List.of(new Position(2, 20), new Position(3, 50)))).isFalse();
  }

  @Test
  void lackOneOf_unknownRunAfterTheLastConfirmed_isTrueAtEachStartUntilTheNextConfirmation() {
    List<Position> seen = List.of(new Position(2, 20), new Position(99, 0), new Position(3, 20));

    assertThat(runs.lackOneOf(seen)).isTrue();
    assertThat(runs.next(20, 4).lackOneOf(seen)).isTrue();
    assertThat(runs.verified().next(20, 4).lackOneOf(seen)).isFalse();
  }

  @Test
  void lackOneOf_onlyKnownOrEarlierRuns_isFalse() {
    assertThat(runs.lackOneOf(List.of(new Position(1, 10), new Position(3, 20)))).isFalse();
    assertThat(runs.lackOneOf(List.of(new Position(99, 70), new Position(2, 20)))).isFalse();
  }

  @Test
  void areBehind_lossWasMadeGoodSince_isFalse() {
    assertThat(runs.areBehind(List.of(new Position(1, 11), new Position(99, 0)))).isFalse();
    assertThat(runs.areBehind(List.of(new Position(99, 70), new Position(2, 20)))).isFalse();
  }
}
