package fleetwarm.node.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * {@code -Dschedules=250000} runs more schedules. {@code -Dseed=N -Dschedules=1} replays one and
 * prints what happens in it.
 */
class SimulationTest {
  private static final long FIRST_SEED = Long.getLong("seed", 0);
  private static final long SCHEDULES = Long.getLong("schedules", 3_000);
  private static final long CHANGING_SCHEDULES = Long.getLong("schedules", 500);
  private static final long SCHEDULES_TO_CATCH_A_BUG = 3_000;

  @Test
  void schedules_realCode_keepEveryPromise() {
    Consumer<String> trace = SCHEDULES == 1 ? System.out::println : line -> {};
    Schedule.Totals totals =
        LongStream.range(FIRST_SEED, FIRST_SEED + SCHEDULES)
            .parallel()
            .mapToObj(seed -> run(seed, trace))
            .reduce(Schedule.Totals::plus)
            .orElseThrow();
    System.out.println("simulated " + SCHEDULES + " schedules: " + totals);
    assertThat(totals.saved()).isGreaterThanOrEqualTo(SCHEDULES);
  }

  @Test
  void schedules_withDisksThatHangAtAVote_keepEveryPromise() {
    long schedules = (SCHEDULES + 19) / 20;
    long saved =
        LongStream.range(FIRST_SEED, FIRST_SEED + schedules)
            .parallel()
            .map(
                seed ->
                    replayable(seed, new Schedule(seed, Bug.NONE, line -> {})::runWithHungDisks))
            .sum();
    assertThat(saved).isGreaterThan(schedules);
  }

  @Test
  void schedules_withMembersThatVanishAtAVote_saveAgainAndKeepEveryPromise() {
    Consumer<String> trace = SCHEDULES == 1 ? System.out::println : line -> {};
    long schedules = (SCHEDULES + 9) / 10;
    long saved =
        LongStream.range(FIRST_SEED, FIRST_SEED + schedules)
            .parallel()
            .map(
                seed -> replayable(seed, new Schedule(seed, Bug.NONE, trace)::runWithMissingVoters))
            .sum();
    assertThat(saved).isGreaterThan(schedules);
  }

  @Test
  void changingSchedules_realCode_keepEveryPromise() {
    Consumer<String> trace = CHANGING_SCHEDULES == 1 ? System.out::println : line -> {};
    ChangingSchedule.Totals totals =
        LongStream.range(FIRST_SEED, FIRST_SEED + CHANGING_SCHEDULES)
            .parallel()
            .mapToObj(seed -> replayable(seed, new ChangingSchedule(seed, Bug.NONE, trace)::run))
            .reduce(ChangingSchedule.Totals::plus)
            .orElseThrow();
    System.out.println("simulated " + CHANGING_SCHEDULES + " changing schedules: " + totals);
    assertThat(totals.saved()).isGreaterThanOrEqualTo(CHANGING_SCHEDULES);
    assertThat(totals.generations()).isGreaterThanOrEqualTo(CHANGING_SCHEDULES);
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
  void schedules_plantedBug_breakAPromise(Bug bug) {
    boolean hasChanges = bug.needsChangesOfMembers();
    long seed = 0;
    while (seed < SCHEDULES_TO_CATCH_A_BUG
        && !brokenPromise(seed, bug, hasChanges).contains(bug.symptom)) {
      seed++;
    }
    System.out.println("simulated " + bug + ": caught by seed " + seed);
    assertThat(seed).isLessThan(SCHEDULES_TO_CATCH_A_BUG);
    assertThat(brokenPromise(seed, Bug.NONE, hasChanges)).isEmpty();
  }

  /** Here a guest once knew an incarnation that no member did, which stalled a change. */
  @ParameterizedTest
  @ValueSource(longs = {502, 1354, 1884, 2127, 4331})
  void changingSchedule_thatOnceFailed_keepsEveryPromise(long seed) {
    assertThat(brokenPromise(seed, Bug.NONE, /* hasChanges= */ true)).isEmpty();
  }

  @Test
  void schedule_sameSeed_replaysExactly() {
    assertThat(traceOf(7)).isEqualTo(traceOf(7)).isNotEqualTo(traceOf(8)).hasSizeGreaterThan(20);
  }

  private static Schedule.Totals run(long seed, Consumer<String> trace) {
    return replayable(seed, new Schedule(seed, Bug.NONE, trace)::run);
  }

  private static <T> T replayable(long seed, Supplier<T> schedule) {
    try {
      return schedule.get();
    } catch (RuntimeException e) {
      throw new AssertionError(e + "; replay it with -Dseed=" + seed + " -Dschedules=1", e);
    }
  }

  private static String brokenPromise(long seed, Bug bug, boolean hasChanges) {
    try {
      if (hasChanges) {
        new ChangingSchedule(seed, bug, line -> {}).run();
      } else {
        new Schedule(seed, bug, line -> {}).run();
      }
      return "";
    } catch (Promises.Broken broken) {
      return broken.getMessage();
    }
  }

  private static List<String> traceOf(long seed) {
    List<String> lines = new ArrayList<>();
    run(seed, lines::add);
    return lines;
  }
}
