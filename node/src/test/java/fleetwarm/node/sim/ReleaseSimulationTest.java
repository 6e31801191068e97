package fleetwarm.node.sim;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.protocol.FleetKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Takes {@code -Dschedules} and {@code -Dseed} as {@link SimulationTest} does. */
class ReleaseSimulationTest {
  private static final long FIRST_SEED = Long.getLong("seed", 0);
  private static final long SCHEDULES = Long.getLong("schedules", 100);

  @TempDir Path folder;

  @Test
  void schedules_realCode_keepWhatEachCommandHasPromised() throws IOException {
    FleetKey key = FleetKey.read(Files.writeString(folder.resolve("key"), "1".repeat(64)));
    ReleaseSchedule.Totals totals =
        LongStream.range(FIRST_SEED, FIRST_SEED + SCHEDULES)
            .parallel()
            .mapToObj(seed -> run(seed, key))
            .reduce(ReleaseSchedule.Totals::plus)
            .orElseThrow();
    System.out.println("simulated releases in " + SCHEDULES + " schedules: " + totals);
    assertThat(totals.pins()).isGreaterThan(SCHEDULES);
    assertThat(totals.drops()).isGreaterThan(SCHEDULES);
    assertThat(totals.refusedFetches()).isGreaterThan(SCHEDULES);
  }

  private ReleaseSchedule.Totals run(long seed, FleetKey key) {
    Consumer<String> trace = SCHEDULES == 1 ? System.out::println : line -> {};
    try (ReleaseSchedule schedule =
        new ReleaseSchedule(seed, key, Files.createTempDirectory(folder, "node"), trace)) {
      return schedule.run();
    } catch (RuntimeException | IOException e) {
      throw new AssertionError(e + "; replay it with -Dseed=" + seed + " -Dschedules=1", e);
    }
  }
}
