package fleetwarm.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import fleetwarm.lab.PinsCores;
import fleetwarm.lab.measure.Launcher;
import fleetwarm.lab.stock.Jdk;
import fleetwarm.lab.support.Scratch;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The benchmark's own workings, on runs that are too short for its figures to mean anything. */
@Timeout(900)
final @PinsCores class BenchIT {
  private static final String BRIEF =
      " --service lanternpay --size small --warm-starts 1 --seconds 2 --least-seconds 2 --pair-seconds 1";

  @TempDir Path work;

  @Test
  void benchJava_afterAFullCommand_isQuickWithWhatThatKept() throws Exception {
    assumeTrue(Jdk.find().isPresent(), "needs a JDK 25");

    assertThat(lab("bench java" + BRIEF))
        .contains("seeded: ", "warm: CPU-seconds by thread", "live heap (MB)", "twins: 1")
        .containsPattern("warm lost capacity: .+ s\n$");
    assertThat(lab("bench java --quick" + BRIEF))
        .contains("plain (kept)", "by the gauge alone")
        .doesNotContain("seeded: ", "The cache has 0 entries");
  }

  @Test
  void bench_onTheSmallRuntime_pairsItsWarmStart() throws Exception {
    assertThat(lab("bench" + BRIEF))
        .contains("twins: 1")
        .containsPattern("warm lost capacity: .+ s\n$");
  }

  private String lab(String arguments) throws Exception {
    var command = new ProcessBuilder(Launcher.script(), "lab");
    command.command().addAll(List.of(arguments.split(" ")));
    command.command().addAll(List.of("--work", work.toString()));
    try (Scratch scratch = new Scratch()) {
      return scratch.run(command);
    }
  }
}
