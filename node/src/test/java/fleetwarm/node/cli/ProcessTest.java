package fleetwarm.node.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import fleetwarm.client.Address;
import fleetwarm.node.LocalCluster;
import fleetwarm.node.TestInstance;
import fleetwarm.node.Wire;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Chunk;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Label;
import fleetwarm.protocol.Request;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProcessTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cluster_stoppedOrKilled_leavesNoProcessAndNoTempFile(boolean killed) throws Exception {
    int port = LocalCluster.freePorts(3);
    Process cluster =
        new ProcessBuilder(fleetwarm("cluster", "--port=" + port))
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
      LocalCluster.await("the nodes to end", () -> nodes.stream().noneMatch(ProcessTest::runs));
      assertThat(folder.resolve("temp")).isEmptyDirectory();
      assertThat(folder.resolve("my data/node-2/store")).isDirectory();
    } finally {
      cluster.destroyForcibly();
    }
  }

  @Test
  void node_toldToStop_exitsWithZero() throws Exception {
    Process node = startNode("unlimited", LocalCluster.freePorts(1));
    node.toHandle().destroy();
    assertThat(node.waitFor()).isZero();
  }

  @Test
  void node_writeFails_stopsAndKeepsWhatItAcknowledged() throws Exception {
    Address address = new Address("127.0.0.1", LocalCluster.freePorts(1));
    // In KiB: room for RocksDB's native library, but not for a full write-ahead log.
    Process node = startNode("24000", address.port());
    List<Entry> acknowledged = new ArrayList<>();
    try {
      assertThatThrownBy(
              () -> {
                while (acknowledged.size() < 100) {
                  acknowledged.add(publishMegabyte(address, acknowledged.size()));
                }
              })
          .isInstanceOf(IOException.class);
      assertThat(node.waitFor()).isOne();
      assertThat(node.errorReader(UTF_8).readLine()).contains("stopping: a write failed");
      node = startNode("unlimited", address.port());
      Entry last = acknowledged.get(acknowledged.size() - 1);
      Answer found =
          Wire.ask(address, key(), new Request.FetchName(TestInstance.BUILD, last.name()));
      assertThat(((Answer.Found) found).entries()).containsExactly(last);
    } finally {
      node.destroyForcibly().waitFor();
    }
  }

  private Entry publishMegabyte(Address address, int number) throws IOException {
    byte[] bytes = new byte[1 << 20];
    new Random(number).nextBytes(bytes);
    Chunk code = Chunk.of(bytes);
    Entry entry = Entry.of(new Label(TestInstance.BUILD, "r", "", 1, 1), code.hash(), List.of());
    Request publish = new Request.Publish(TestInstance.BUILD, 0, List.of(entry), List.of(code));
    assertThat(Wire.ask(address, key(), publish)).isInstanceOf(Answer.Published.class);
    return entry;
  }

  /** Starts a cluster of one whose files cannot outgrow a limit, and waits until it is ready. */
  private Process startNode(String fileLimit, int port) throws IOException {
    key();
    List<String> command =
        new ArrayList<>(
            List.of("bash", "-c", "ulimit -f " + fileLimit + " && exec \"$@\"", "bash"));
    String address = "127.0.0.1:" + port;
    command.addAll(
        fleetwarm("node", "--listen=" + address, "--peers=" + address, "--until-input-ends"));
    Process node = new ProcessBuilder(command).start();
    // Another thread may say "ready" before this one has set up what a signal does.
    assertThat(node.inputReader(UTF_8).readLine()).isEqualTo(NodeCommand.LISTENING);
    assertThat(node.errorReader(UTF_8).lines().anyMatch(line -> line.endsWith(" - state: ready")))
        .isTrue();
    return node;
  }

  private FleetKey key() throws IOException {
    return FleetKey.readOrCreate(folder.resolve("key"));
  }

  private List<String> fleetwarm(String... args) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("-XX:TieredStopAtLevel=1");
    command.add("-Dio.netty.machineId=02:00:00:00:00:01"); // Netty warns if there is only loopback.
    command.add("-Djava.io.tmpdir=" + Files.createDirectories(folder.resolve("temp")));
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), Main.class.getName()));
    command.addAll(List.of(args));
    command.add("--data=" + folder.resolve("my data"));
    command.add("--key-file=" + folder.resolve("key"));
    return command;
  }

  /** An orphan that nobody has reaped counts as alive, but has no command any more. */
  private static boolean runs(ProcessHandle process) {
    return process.isAlive() && process.info().command().isPresent();
  }
}
