package fleetwarm.node.cli;

import fleetwarm.node.replica.Members;
import fleetwarm.protocol.FleetKey;
import java.io.BufferedReader;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.Proxy;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "cluster",
    sortOptions = false,
    description = {
      "Run a whole cluster on this machine, for trials and tests.",
      "It creates the fleet key if it is missing, prints 'ready' and the addresses once all nodes "
          + "serve, and stops them when it is stopped. A node that dies is not restarted."
    },
    footerHeading = "%nExample:%n",
    footer = "  fleetwarm cluster --nodes 3 --port 7400 --data /tmp/cache")
final class ClusterCommand implements Callable<Integer> {
  private static final String HOST = "127.0.0.1";
  private static final int POLL_MS = 20;
  private static final int STOP_TIMEOUT_S = 5;

  @Option(names = "--nodes", paramLabel = "N", description = "1, 3, 5 or 7. Default: 3.")
  int nodes = 3;

  @Option(
      names = "--port",
      paramLabel = "P",
      description = "The nodes listen on 127.0.0.1, ports P to P+N-1. Default: 7400.")
  int port = 7400;

  @Option(
      names = "--data",
      paramLabel = "DIR",
      required = true,
      description = "The nodes keep their data in DIR/node-0 to DIR/node-(N-1).")
  Path data = Path.of("");

  @Mixin KeyOption key = new KeyOption();

  private final List<Process> children = new CopyOnWriteArrayList<>();
  private volatile boolean stopping;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Members.checkCount(nodes);
    if (port < 1 || port > 0x10000 - nodes) {
      throw new IllegalArgumentException("--port must be from 1 to " + (0x10000 - nodes));
    }
    FleetKey.readOrCreate(key.path());
    for (int i = 0; i < nodes; i++) {
      checkFree(port + i);
    }
    List<String> addresses =
        IntStream.range(0, nodes).mapToObj(i -> HOST + ":" + (port + i)).toList();
    Runtime.getRuntime().addShutdownHook(new Thread(this::stopChildren));
    for (int i = 0; i < nodes; i++) {
      children.add(start(i, addresses));
    }
    for (int i = 0; i < nodes; i++) {
      awaitReady(children.get(i), addresses.get(i));
    }
    System.out.println("ready " + String.join(",", addresses));
    CompletableFuture.allOf(children.stream().map(this::mourn).toArray(CompletableFuture[]::new))
        .join();
    if (!stopping) {
      throw new IOException("every node has exited");
    }
    return 0;
  }

  /** Otherwise the nodes that do get their ports would call those of another cluster. */
  private static void checkFree(int port) throws IOException {
    try {
      new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
    } catch (IOException e) {
      throw new IOException(
          "cannot listen on "
              + HOST
              + ":"
              + port
              + ": "
              + e.getMessage()
              + "; choose another --port",
          e);
    }
  }

  private Process start(int index, List<String> addresses) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), Main.class.getName()));
    command.addAll(List.of("node", "--until-input-ends", "--listen", addresses.get(index)));
    command.addAll(List.of("--peers", String.join(",", addresses)));
    command.addAll(List.of("--data", data.resolve("node-" + index).toAbsolutePath().toString()));
    command.addAll(List.of("--key-file", key.path().toAbsolutePath().toString()));
    return new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
  }

  /** Another process may have taken the port since it was checked, and its /ready is not ours. */
  private void awaitReady(Process child, String address) throws IOException, InterruptedException {
    boolean listens;
    try (BufferedReader output = child.inputReader()) {
      listens = output.lines().anyMatch(line -> line.endsWith(NodeCommand.LISTENING));
    }
    while (!listens || !isReady(address)) {
      if (!stopping && !children.stream().allMatch(Process::isAlive)) {
        throw new IOException("a node exited before the cluster was ready; see its message above");
      }
      Thread.sleep(POLL_MS);
    }
  }

  private static boolean isReady(String address) {
    try {
      HttpURLConnection probe =
          (HttpURLConnection)
              URI.create("http://" + address + "/ready").toURL().openConnection(Proxy.NO_PROXY);
      probe.setConnectTimeout(1_000);
      probe.setReadTimeout(1_000);
      try {
        return probe.getResponseCode() == HttpURLConnection.HTTP_OK;
      } finally {
        probe.disconnect();
      }
    } catch (IOException notListeningYet) {
      return false;
    }
  }

  private CompletableFuture<Void> mourn(Process child) {
    return child
        .onExit()
        .thenRun(
            () -> {
              if (!stopping) {
                int index = children.indexOf(child);
                System.err.println(
                    "fleetwarm cluster: node-"
                        + index
                        + " exited with status "
                        + child.exitValue());
              }
            });
  }

  private void stopChildren() {
    stopping = true;
    children.forEach(Process::destroy);
    for (Process child : children) {
      child.onExit().completeOnTimeout(child, STOP_TIMEOUT_S, TimeUnit.SECONDS).join();
      child.destroyForcibly();
    }
  }
}
