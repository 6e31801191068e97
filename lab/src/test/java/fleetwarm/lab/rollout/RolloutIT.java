package fleetwarm.lab.rollout;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import fleetwarm.lab.PinsCores;
import fleetwarm.lab.measure.Launcher;
import fleetwarm.lab.measure.Nodes;
import fleetwarm.lab.report.Life;
import fleetwarm.lab.report.Life.Role;
import fleetwarm.lab.report.Results;
import fleetwarm.lab.stock.Jdk;
import fleetwarm.lab.support.Scratch;
import fleetwarm.protocol.Hash;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Rollouts of real processes. The command fails if any answer differs from the stock JVM's. */
@Timeout(300)
final @PinsCores class RolloutIT {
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

  @Test
  @Timeout(900)
  void rolloutJava_withTwoBuildsAndAWipedNode_fetchesWhatItsSeedersSaved() throws Exception {
    assumeTrue(Jdk.find().isPresent(), "needs a JDK 25");
    Path out = folder.resolve("java");
    String plan =
        "rollout java --service lanternpay --size small --streams 1 --instances 2 --builds 1,2 --seeded"
            + " --seconds 3 --least-seconds 2 --fault 0.2:wipe:busiest --fault 1:start:all";
    List<String> arguments = new ArrayList<>(List.of(plan.split(" ")));
    arguments.addAll(List.of("--out", out.toString(), "--work", folder.resolve("work").toString()));
    lab(arguments.toArray(String[]::new));

    Results results = Results.read(out.resolve("results.json"));
    assertThat(results.of(Role.NEW)).hasSize(2).allMatch(life -> life.answersChecked() > 0);
    assertThat(results.of(Role.CANARY).stream().map(life -> life.statistics().get("fingerprint")))
        .doesNotHaveDuplicates()
        .hasSize(2);
    assertThat(results.audit().fetched()).isPositive();
  }

  @Test
  void audit_ofAnEntryThatNoNodeHas_reportsItLost() throws Exception {
    try (Scratch scratch = new Scratch()) {
      Receipts receipts = new Receipts(scratch);
      String receipt = Hash.of(new byte[1]) + " " + Hash.of(new byte[2]);
      Files.writeString(Path.of(receipts.newOption().split("=", 2)[1]), receipt + "\n");

      assertThat(receipts.audit(Nodes.start(scratch, 1).cache(), 2, new Clock(0)).problems())
          .containsExactly(
              "seeders saved 2 publishes, but named only 1",
              "this saved entry is lost: " + receipt);
    }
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
