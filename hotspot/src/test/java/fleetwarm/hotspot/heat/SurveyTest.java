package fleetwarm.hotspot.heat;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Each method's code has the number of its name. */
class SurveyTest {
  private final Survey survey = new Survey();

  @Test
  void fewSamples_giveNoMap() {
    survey.add(1, 1);
    run(1000, 1);

    assertThat(survey.draw(/* isLast= */ true)).isNull();
  }

  @Test
  void lateCode_isJudgedByTheSamplesSinceItCame() {
    survey.add(1, 1);
    run(7000, 1);
    survey.add(2, 2);
    run(2000, 1, 2);

    HeatMap map = requireNonNull(survey.draw(/* isLast= */ false));

    assertThat(map.shareOf(2)).isBetween(490, 510);
    assertThat(survey.draw(/* isLast= */ true)).isNull();
  }

  @Test
  void codeThatFellOutOfUse_becomesCold() {
    survey.add(1, 1);
    survey.add(2, 2);
    survey.add(3, 3);
    run(10_000, 1);
    run(30_000, 2);

    HeatMap map = requireNonNull(survey.draw(/* isLast= */ false));

    assertThat(map.isCold(1)).isTrue();
    assertThat(map.shareOf(2)).isGreaterThan(900);
    assertThat(map.isCold(3)).isTrue();
  }

  private void run(int samples, int... inTurn) {
    for (int i = 0; i < samples; i++) {
      survey.count(new Sample(new int[] {inTurn[i % inTurn.length]}, 1));
    }
  }
}
