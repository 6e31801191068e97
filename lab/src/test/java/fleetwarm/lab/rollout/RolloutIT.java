package fleetwarm.lab.rollout;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.lab.measure.Launcher;
import fleetwarm.lab.report.Life;
import fleetwarm.lab.report.Life.Role;
import fleetwarm.lab.report.Results;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Rollouts of real processes. The command fails if any answer differs from the stock JVM's. */
@Timeout(300)
final class RolloutIT {
  private static final String SMALL = "rollout --size small --streams 1 --least-seconds 2 ";

  @TempDir static Path folder;

  @Test
  void rollout_seededWithFaults_reportsEveryInstanceAndFault() throws Exception {
    rollout(
        "faults",
        "--instances 2 --running 1 --head-start 2 --seeded --seconds 3 --fault 0.2:kill:busiest"
            + " --fault 1:pause:all --fault 2:resume:all --fault 2.5:start:all");
    Path merged = folder.resolve("merged");
    lab("merge", "--out", merged.toString(), folder.resolve("faults/results.json").toString());

    Results results = Results.read(merged.resolve("results.json"));
    assertThat(results.lives().stream().map(Life::role))
        .containsExactly(
            Role.CANARY, Role.RUNNING, Role.NEW, Role.NEW, Role.CACHE_FREE, Role.CACHE_FREE);
    assertThat(results.of(Role.NEW)).allMatch(life -> life.answersChecked() > 0);
    assertThat(results.nodeCpuSeconds()).isPositive();
    assertThat(Files.readString(merged.resolve("report.html")))
        .contains("kill node", "pause all nodes", "match the stock JVM");
  }

  private static void rollout(String name, String options) throws Exception {
    Path out = folder.resolve(name);
    List<String> arguments = new ArrayList<>(List.of((SMALL + options).split(" ")));
    arguments.addAll(List.of("--most-seconds", "2", "--out", out.toString()));
    arguments.addAll(List.of("--work", folder.resolve("work").toString()));
    lab(arguments.toArray(String[]::new));
  }

  private static void lab(String... arguments) throws Exception {
    List<String> command = new ArrayList<>(List.of(Launcher.script(), "lab"));
    command.addAll(List.of(arguments));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }
}
