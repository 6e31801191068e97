package fleetwarm.node.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * {@code -Dschedules=250000} runs more schedules. {@code -Dseed=N -Dschedules=1} replays one and
 * prints what happens in it.
 */
class SimulationTest {
  private static final long FIRST_SEED = Long.getLong("seed", 0);
  private static final long SCHEDULES = Long.getLong("schedules", 3_000);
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

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
  void schedules_plantedBug_breakAPromise(Bug bug) {
    long seed = 0;
    while (seed < SCHEDULES_TO_CATCH_A_BUG && !brokenPromise(seed, bug).contains(bug.symptom)) {
      seed++;
    }
    System.out.println("simulated " + bug + ": caught by seed " + seed);
    assertThat(seed).isLessThan(SCHEDULES_TO_CATCH_A_BUG);
    assertThat(brokenPromise(seed, Bug.NONE)).isEmpty();
  }

  @Test
  void schedule_sameSeed_replaysExactly() {
    assertThat(traceOf(7)).isEqualTo(traceOf(7)).isNotEqualTo(traceOf(8)).hasSizeGreaterThan(20);
  }

  private static Schedule.Totals run(long seed, Consumer<String> trace) {
    try {
      return new Schedule(seed, Bug.NONE, trace).run();
    } catch (RuntimeException e) {
      throw new AssertionError(e + "; replay it with -Dseed=" + seed + " -Dschedules=1", e);
    }
  }

  private static String brokenPromise(long seed, Bug bug) {
    try {
      new Schedule(seed, bug, line -> {}).run();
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
