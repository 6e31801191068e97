package fleetwarm.node.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Sealer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Takes {@code -Dschedules} and {@code -Dseed} as {@link SimulationTest} does. */
class ServingSimulationTest {
  private static final long FIRST_SEED = Long.getLong("seed", 0);
  private static final long SCHEDULES = Long.getLong("schedules", 100);
  private static final long SCHEDULES_TO_CATCH_A_BUG = 100;

  @TempDir Path folder;
  private Sealer sealer;

  @BeforeEach
  void makeTwoKeys() throws IOException {
    Path keys = Files.writeString(folder.resolve("key"), "1".repeat(64) + "\n" + "2".repeat(64));
    sealer = new Sealer(FleetKey.read(keys));
  }

  @Test
  void schedules_realCode_giveEveryFollowerEveryRoutine() {
    Consumer<String> trace = SCHEDULES == 1 ? System.out::println : line -> {};
    ServingSchedule.Totals totals =
        LongStream.range(FIRST_SEED, FIRST_SEED + SCHEDULES)
            .parallel()
            .mapToObj(seed -> run(seed, trace))
            .reduce(ServingSchedule.Totals::plus)
            .orElseThrow();
    System.out.println("simulated serving in " + SCHEDULES + " schedules: " + totals);
    assertThat(totals.completeAnswers()).isGreaterThan(SCHEDULES);
    assertThat(totals.heartbeats()).isGreaterThan(SCHEDULES);
    assertThat(totals.rests()).isGreaterThanOrEqualTo(SCHEDULES / 10);
  }

  @Test
  void schedules_withRevocations_keepRevokedCodeOutThroughRetires() throws IOException {
    long schedules = (SCHEDULES + 3) / 4; // Each is longer.
    long answers = 0;
    for (long seed = FIRST_SEED; seed < FIRST_SEED + schedules; seed++) {
      Consumer<String> trace = SCHEDULES == 1 ? System.out::println : line -> {};
      try (ServingSchedule schedule =
          new ServingSchedule(seed, sealer, Files.createTempDirectory(folder, "node"), trace)) {
        assertThatCode(schedule::runWithRevocations).as("seed %d", seed).doesNotThrowAnyException();
        answers += schedule.revoker.checkedAnswers;
      }
    }

    System.out.printf("checked %d answers after a revocation%n", answers);
    assertThat(answers).isGreaterThan(schedules);
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
  void schedules_plantedBug_breakAPromise(SimDriver.Bug bug) throws IOException {
    long seed = 0;
    while (seed < SCHEDULES_TO_CATCH_A_BUG && !brokenPromise(seed, bug).contains(bug.symptom)) {
      seed++;
    }
    System.out.println("simulated " + bug + ": caught by seed " + seed);
    assertThat(seed).isLessThan(SCHEDULES_TO_CATCH_A_BUG);
  }

  private String brokenPromise(long seed, SimDriver.Bug bug) throws IOException {
    try (ServingSchedule schedule =
        new ServingSchedule(seed, sealer, Files.createTempDirectory(folder, "node"), line -> {})) {
      schedule.bug = bug;
      if (bug == SimDriver.Bug.OVERLOOK_A_REVOCATION) {
        schedule.runWithRevocations();
      } else {
        schedule.run();
      }
      return "";
    } catch (Promises.Broken broken) {
      return broken.getMessage();
    }
  }

  @Test
  void schedule_sameSeed_replaysExactly() {
    assertThat(run(7, line -> {})).isEqualTo(run(7, line -> {})).isNotEqualTo(run(8, line -> {}));
  }

  private ServingSchedule.Totals run(long seed, Consumer<String> trace) {
    try (ServingSchedule schedule =
        new ServingSchedule(seed, sealer, Files.createTempDirectory(folder, "node"), trace)) {
      return schedule.run();
    } catch (RuntimeException | IOException e) {
      throw new AssertionError(e + "; replay it with -Dseed=" + seed + " -Dschedules=1", e);
    }
  }
}
