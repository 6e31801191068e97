package fleetwarm.client;

import static fleetwarm.client.FirstChoice.LATEST_NS;
import static fleetwarm.client.FirstChoice.SOONEST_NS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FirstChoiceTest {
  @Test
  void isDue_atTheFirstNode_never() {
    FirstChoice choice = new FirstChoice();

    assertThat(choice.isDue(0, 0)).isFalse();
    assertThat(choice.isDue(0, 2 * LATEST_NS)).isFalse();
    assertThat(choice.isDue(1, 4 * LATEST_NS)).as("it has only just left").isFalse();
  }

  @Test
  void isDue_aFleetThatLeftTogether_returnsGradually() {
    List<FirstChoice> fleet = Stream.generate(FirstChoice::new).limit(1_000).toList();

    assertThat(fleet).noneMatch(each -> each.isDue(2, 0) || each.isDue(2, SOONEST_NS - 1));
    assertThat(fleet.stream().filter(each -> each.isDue(2, (SOONEST_NS + LATEST_NS) / 2)).count())
        .isBetween(350L, 650L);
  }

  @Test
  void isDue_firstNodeStaysAway_asksAgainAfterAPause() {
    FirstChoice choice = new FirstChoice();

    assertThat(choice.isDue(1, 0)).isFalse();
    assertThat(choice.isDue(1, LATEST_NS)).isTrue();
    assertThat(choice.isDue(1, LATEST_NS + 1)).isFalse();
    assertThat(choice.isDue(1, 2 * LATEST_NS)).isTrue();
  }

  @Test
  void before_anyNode_comesSecond() {
    assertThat(FirstChoice.before(3, List.of("a", "b", "c", "d", "e")))
        .containsExactly("a", "d", "b", "c", "e");
  }
}
