package fleetwarm.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ScheduleTest {
  @Test
  void due_afterAnyChanges_isWhatSortingGives() {
    Random random = new Random(1);
    Schedule schedule = new Schedule();
    List<Publication> all = new ArrayList<>();
    for (int step = 0; step < 5_000; step++) {
      if (step % 500 == 499) {
        schedule.release(step + 50);
      } else if (all.isEmpty() || random.nextInt(5) < 3) {
        Publication added = new Publication(null, "", 0, null, step + random.nextInt(1_000));
        added.number = step;
        all.add(added);
        schedule.add(added);
      } else {
        Publication removed = all.remove(random.nextInt(all.size()));
        assertThat(schedule.remove(removed)).isTrue();
        assertThat(schedule.remove(removed)).isFalse();
      }
      long now = step;
      all.sort(
          Comparator.<Publication>comparingLong(p -> p.dueNs).thenComparingLong(p -> p.number));
      assertThat(schedule.due(200, now))
          .isEqualTo(all.stream().filter(p -> p.dueNs <= now).limit(200).toList());
    }
  }
}
