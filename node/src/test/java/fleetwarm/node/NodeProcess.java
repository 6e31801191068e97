package fleetwarm.node;

import fleetwarm.client.Address;
import fleetwarm.node.cli.Main;
import fleetwarm.protocol.FleetKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A cluster of one, in a process with the options that the launcher gives it and some more. */
final class NodeProcess implements AutoCloseable {
  final Address address = new Address("127.0.0.1", LocalCluster.freePorts(1));
  final FleetKey key;
  final Process process;

  private final Path log;

  NodeProcess(Path folder, String... javaOptions) throws Exception {
    key = FleetKey.readOrCreate(folder.resolve("key"));
    log = folder.resolve("log");
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("@" + Path.of("../conf/node.options").toAbsolutePath());
    if (Runtime.version().feature() < 22) {
      command.add("@" + Path.of("../conf/node-before-jdk22.options").toAbsolutePath());
    }
    command.addAll(List.of(javaOptions));
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), Main.class.getName()));
    command.addAll(List.of("node", "--listen=" + address, "--peers=" + address));
    command.add("--data=" + folder.resolve("data"));
    command.add("--key-file=" + folder.resolve("key"));
    process = new ProcessBuilder(command).redirectError(log.toFile()).start();
    try {
      LocalCluster.await("the node to be ready", () -> log().contains("ready\n"));
    } catch (AssertionError late) {
      close();
      throw new AssertionError(log(), late);
    }
  }

  String log() throws IOException {
    return Files.readString(log);
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
