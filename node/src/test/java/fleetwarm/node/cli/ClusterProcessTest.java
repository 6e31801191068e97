package fleetwarm.node.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.node.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterProcessTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cluster_stoppedOrKilled_leavesNoProcessAndNoTempFile(boolean killed, @TempDir Path folder)
      throws Exception {
    Path temp = Files.createDirectory(folder.resolve("temp"));
    int port = LocalCluster.freePorts(3);
    Process cluster =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-Djava.io.tmpdir=" + temp,
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "cluster",
                "--port=" + port,
                "--data=" + folder.resolve("my data"),
                "--key-file=" + folder.resolve("key"))
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    try {
      assertThat(cluster.inputReader(UTF_8).readLine()).startsWith("ready 127.0.0.1:" + port + ",");
      List<ProcessHandle> nodes = cluster.children().toList();
      assertThat(nodes).hasSize(3);
      nodes.get(0).destroyForcibly();
      nodes.get(0).onExit().get(30, TimeUnit.SECONDS);
      assertThat(killed ? cluster.toHandle().destroyForcibly() : cluster.toHandle().destroy())
          .isTrue();
      LocalCluster.await(
          "the nodes to end", () -> nodes.stream().noneMatch(ClusterProcessTest::runs));
      assertThat(temp).isEmptyDirectory();
      assertThat(folder.resolve("my data/node-2/store")).isDirectory();
    } finally {
      cluster.destroyForcibly();
    }
  }

  /** An orphan that nobody has reaped counts as alive, but has no command any more. */
  private static boolean runs(ProcessHandle process) {
    return process.isAlive() && process.info().command().isPresent();
  }
}
