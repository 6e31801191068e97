package fleetwarm.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ScheduleTest {
  @Test
  void addAndRemove_stackOverflows_happenWhollyOrNotAtAll() {
    Schedule schedule = new Schedule();
    Publication[] all = new Publication[2_000];
    for (int i = 0; i < all.length; i++) {
      all[i] = new Publication(null, "", 0, null, -i);
    }
    atEachDepth(all, schedule::add);
    assertThat(schedule.due(2 * all.length, 0))
        .isEqualTo(Stream.of(all).sorted(Comparator.comparingLong(p -> p.dueNs)).toList());

    atEachDepth(all, schedule::remove);
    assertThat(schedule.size()).isZero();
  }

  @Test
  void add_alreadyHere_movesIt() {
    Random random = new Random(1);
    Schedule schedule = new Schedule();
    List<Publication> all = new ArrayList<>();
    for (int step = 0; step < 1_000; step++) {
      if (step < 100) {
        all.add(new Publication(null, "", 0, null, 0));
      }
      Publication moved = all.get(step < 100 ? step : random.nextInt(100));
      moved.dueNs = -1_000L * random.nextInt(1_000) - step;
      schedule.add(moved);
      assertThat(schedule.due(200, 0))
          .isEqualTo(all.stream().sorted(Comparator.comparingLong(p -> p.dueNs)).toList());
    }
  }

  /** Takes them in turn from the stack's end upwards, and tries again after an overflow. */
  private static void atEachDepth(Publication[] all, Consumer<Publication> change) {
    change.accept(all[0]);
    for (int done = descend(all, change); done < all.length; done++) {
      change.accept(all[done]);
    }
  }

  /** Returns how many are done. */
  @SuppressWarnings("InfiniteRecursion")
  private static int descend(Publication[] all, Consumer<Publication> change) {
    int done = 1;
    try {
      done = descend(all, change);
      if (done < all.length) {
        change.accept(all[done]);
        done++;
      }
    } catch (StackOverflowError tooDeep) {
      // The caller has one frame more.
    }
    return done;
  }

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
