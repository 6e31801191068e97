package fleetwarm.hotspot.seeder;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.hotspot.seeder.Ascent.Step;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class AscentTest {
  @Test
  void calleesFirst_otherwiseKeepsTheHottestFirst() {
    List<Step> all = steps(4);
    all.get(0).callees.add(all.get(2));
    all.get(2).callees.add(all.get(3));
    all.get(1).callees.add(all.get(3));

    assertThat(Ascent.calleesFirst(all)).map(step -> step.id).containsExactly(3L, 2L, 0L, 1L);
    assertThat(all.get(1).callees).containsExactly(all.get(3));
  }

  @Test
  void calleesFirst_withCycles_leavesNoStepWaitingForItselfOrALaterOne() {
    List<Step> all = steps(500);
    var random = new Random(1);
    for (Step step : all) {
      step.callees.add(step);
      random.ints(3, 0, all.size()).mapToObj(all::get).forEach(step.callees::add);
    }

    List<Step> sorted = Ascent.calleesFirst(all);

    assertThat(sorted).containsExactlyInAnyOrderElementsOf(all);
    for (int i = 0; i < sorted.size(); i++) {
      assertThat(sorted.get(i).callees).isSubsetOf(sorted.subList(0, i));
    }
  }

  private static List<Step> steps(int count) {
    return LongStream.range(0, count).mapToObj(Step::new).toList();
  }
}
