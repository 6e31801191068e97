package fleetwarm.examples;

import fleetwarm.client.Address;
import fleetwarm.protocol.FleetKey;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Three unchanged cache nodes, each a process with its own folder. */
public final class Cluster implements AutoCloseable {
  public final FleetKey key;
  public final List<Address> addresses;
  private final List<Process> nodes = new ArrayList<>();

  public Cluster(Path folder) throws IOException {
    Path keyFile = folder.resolve("fleet.key");
    key = FleetKey.readOrCreate(keyFile);
    InetAddress loopback = InetAddress.getLoopbackAddress();
    String peers;
    try (ServerSocket a = new ServerSocket(0, 1, loopback);
        ServerSocket b = new ServerSocket(0, 1, loopback);
        ServerSocket c = new ServerSocket(0, 1, loopback)) {
      peers =
          "127.0.0.1:%d,127.0.0.1:%d,127.0.0.1:%d"
              .formatted(a.getLocalPort(), b.getLocalPort(), c.getLocalPort());
    }
    addresses = Address.parseList(peers);
    for (Address address : addresses) {
      List<String> command = new ArrayList<>();
      command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
      command.addAll(List.of("-XX:TieredStopAtLevel=1", "-Xmx256m"));
      command.addAll(List.of("-cp", System.getProperty("java.class.path")));
      command.addAll(List.of("fleetwarm.node.cli.Main", "node", "--key-file", keyFile.toString()));
      command.addAll(List.of("--listen", address.toString(), "--peers", peers));
      command.addAll(List.of("--data", folder.resolve("node-" + nodes.size()).toString()));
      nodes.add(
          new ProcessBuilder(command)
              .redirectOutput(ProcessBuilder.Redirect.DISCARD)
              .redirectError(ProcessBuilder.Redirect.INHERIT)
              .start());
    }
  }

  public void awaitReady() throws InterruptedException {
    await("the nodes are ready", () -> addresses.stream().allMatch(Cluster::isReady));
  }

  public void kill(int node) {
    nodes.get(node).destroyForcibly().onExit().join();
  }

  @Override
  public void close() {
    for (int node = 0; node < nodes.size(); node++) {
      kill(node);
    }
  }

  public static void await(String what, BooleanSupplier condition) throws InterruptedException {
    long deadlineNs = System.nanoTime() + 60_000_000_000L;
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadlineNs > 0) {
        throw new AssertionError("gave up waiting until " + what);
      }
      Thread.sleep(20);
    }
  }

  private static boolean isReady(Address address) {
    try {
      URI.create("http://" + address + "/ready").toURL().openStream().close();
      return true;
    } catch (IOException notYet) {
      return false;
    }
  }
}
