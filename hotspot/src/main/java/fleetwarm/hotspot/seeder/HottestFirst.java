package fleetwarm.hotspot.seeder;

import fleetwarm.hotspot.seeder.Jit.Method;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The methods that C2 takes before any other, in their order. None waits for another, since a
 * {@link Forecast} or an earlier release has told C2 the sizes of their callees. Seeders that see
 * each other's entries take different methods first.
 */
final class HottestFirst {
  /** C2 reorders its queue, so that is kept short. */
  static final int BACKLOG = 8;

  /** Among so many of the next methods, it looks for those that C1 does not have just now. */
  private static final int WINDOW = 64;

  /** Added to the rank of a method that only this seeder still needs. */
  private static final int LAST = 1 << 30;

  /** Its turn is its rank, until it is put off for other seeders' sake. */
  private record Step(long id, int rank, int turn) {}

  /** The next comes last. */
  private final List<Step> steps = new ArrayList<>();

  private @Nullable Forecast forecast;

  boolean isEmpty() {
    return steps.isEmpty();
  }

  /** Adds a method that was hot in the last release. The lowest rank goes first. */
  void inherit(long id, int rank) {
    insert(new Step(id, rank, rank));
  }

  /** Makes the list of a seeder that has inherited none. */
  void order(Forecast forecast) {
    this.forecast = forecast;
    List<Long> hottest = forecast.hottest(FullProfiles.ONCE_SETTLED);
    for (int rank = hottest.size() - 1; rank >= 0; rank--) {
      insert(new Step(hottest.get(rank), rank, rank));
    }
  }

  /**
   * Fills C2's queue with the next methods.
   *
   * @param hurries whether somebody waits, so that it leaves out what only this seeder needs
   */
  void feed(Jit jit, boolean hurries) {
    int passed = 0;
    for (int i = steps.size() - 1; i >= 0 && passed < WINDOW && jit.backlog() < BACKLOG; i--) {
      Step step = steps.get(i);
      Method method = jit.method(step.id);
      if (method != null && method.isQueued() && !jit.isStopped()) {
        passed++;
      } else if (hurries && jit.isPublished(step.id, /* anyCodeWillDo= */ false)) {
        steps.remove(i);
      } else if (step.turn < LAST && jit.hasCompany() && jit.isTaken(step.id)) {
        steps.remove(i++);
        insert(new Step(step.id, step.rank, step.rank + LAST));
      } else if (step.turn == step.rank && jit.hasCompany()) {
        steps.remove(i++);
        insert(new Step(step.id, step.rank, jit.rankInCompany(step.rank)));
      } else {
        if (method != null && method.lacksCode()) {
          if (forecast != null) {
            forecast.steerAhead(step.id, jit);
          }
          jit.compile(step.id, Jit.OPTIMIZED);
        }
        // Only now, as a redefinition may end the above.
        steps.remove(i);
      }
    }
    forecast = steps.isEmpty() ? null : forecast;
  }

  private void insert(Step step) {
    int place = steps.size();
    while (place > 0 && steps.get(place - 1).turn <= step.turn) {
      place--;
    }
    steps.add(place, step);
  }
}
