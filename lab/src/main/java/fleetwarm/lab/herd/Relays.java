package fleetwarm.lab.herd;

import static fleetwarm.lab.measure.Figures.format;
import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.client.Address;
import fleetwarm.client.Approach;
import fleetwarm.client.CacheClient;
import fleetwarm.client.Publication;
import fleetwarm.lab.measure.Launcher;
import fleetwarm.lab.measure.Loopback;
import fleetwarm.lab.net.HttpCaller;
import fleetwarm.lab.support.LabException;
import fleetwarm.protocol.Outgoing;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.Sealer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * A herd beyond the nodes' links. Each host has a real relay, and one real client among light ones.
 */
@Command(
    name = "relays",
    description =
        "A herd reads a large pack through relays, while nodes die. Run it under unshare -rn.",
    showDefaultValues = true)
final class Relays extends Scenario {
  private static final int KILL_AFTER_MS = 500;
  private static final int REPORTS = 5;

  @Option(names = "--hosts", description = "Relays.")
  int hosts = 40;

  @Option(names = "--instances", description = "Starts on each host.")
  int instances = 20;

  @Option(names = "--routines", description = "Entries of the build. 17,000 make a pack of 30 MB.")
  int routines = 17_000;

  @Option(names = "--mbit", description = "What each node can send in a second.")
  int mbit = 1_000;

  @Option(names = "--kill", split = ",", description = "For each herd, the nodes that die in it.")
  List<Integer> kills = List.of(0, 0, 2);

  @Option(names = "--differ", description = "Every node ranks its pack in another way.")
  boolean differs;

  @Override
  SyntheticBuild.Shape shape() {
    return SyntheticBuild.Shape.STOCK;
  }

  @Override
  void run(Stage stage) throws Exception {
    if (kills.stream().anyMatch(kill -> 2 * kill >= nodeCount)) {
      throw new LabException("--kill must leave a majority alive");
    }
    Links.limit(stage.scratch, stage.addresses, mbit);
    List<Address> relays = startRelays(stage);
    for (int build = 0; build < kills.size(); build++) {
      stage.startDeadNodes();
      long packBytes = seed(stage, build);
      herd(stage, build, relays, packBytes);
    }
  }

  private List<Address> startRelays(Stage stage) throws IOException {
    List<String> addresses = Loopback.freeAddresses(hosts);
    List<Process> processes = new ArrayList<>();
    for (String address : addresses) {
      String nodes = stage.nodes.cache().addresses();
      processes.add(
          stage.scratch.start(
              new ProcessBuilder(Launcher.script(), "relay", "--listen", address, "--cache", nodes)
                  .redirectError(ProcessBuilder.Redirect.INHERIT)));
    }
    for (Process process : processes) {
      if (process.inputReader(UTF_8).readLine() == null) {
        throw new LabException("a relay did not start");
      }
    }
    return addresses.stream().map(Address::parseOne).toList();
  }

  /** Returns the pack's size, once every node has it. */
  private long seed(Stage stage, int build) throws Exception {
    if (differs) {
      favourAVariantAtEachNode(stage, build);
    }
    stage.seed(build, routines);
    long[] bytes = new long[nodeCount];
    Parallel.run(
        nodeCount,
        node -> {
          List<Address> alone = List.of(stage.addresses.get(node));
          var config = new CacheClient.Config(alone, stage.key, Stage.fingerprint(build), "");
          bytes[node] = Stage.boot(config, routines).packBytes();
        });
    return bytes[0];
  }

  private static void favourAVariantAtEachNode(Stage stage, int build) throws InterruptedException {
    try (CacheClient seeder = CacheClient.startWithoutReceiving(stage.config(build))) {
      for (Address node : stage.addresses) {
        byte[] code = node.toString().getBytes(UTF_8);
        Publication own = seeder.publish(SyntheticBuild.name(0), 1, code, List.of());
        Stage.requireSaved(own, seeder);
        var outcome = new Request.Outcome(own.entry().variant(), true);
        Request report = new Request.Report(Stage.fingerprint(build), "", List.of(outcome));
        HttpCaller caller = HttpCaller.connect(node).join();
        for (int i = 0; i < REPORTS; i++) {
          caller.post(new Outgoing(new Sealer(stage.key), 0, report).body(), piece -> {}).join();
        }
        caller.close();
      }
    }
  }

  private void herd(Stage stage, int build, List<Address> relays, long packBytes) throws Exception {
    int kill = kills.get(build);
    List<Address> survivors = stage.addresses.subList(kill, nodeCount);
    double sentBefore = sentBy(survivors);
    Sealer sealer = new Sealer(stage.key);
    Delays real = new Delays();
    Delays light = new Delays();
    long startMs = System.currentTimeMillis();
    Parallel.run(
        1 + hosts * instances,
        worker -> {
          Address relay = relays.get(worker % hosts);
          if (worker == 0) {
            Thread.sleep(KILL_AFTER_MS);
            Parallel.run(kill, stage.nodes::kill);
          } else if (worker <= hosts) {
            Stage.boot(stage.config(build).through(new Approach(null, relay)), routines);
            real.add(System.currentTimeMillis() - startMs, 1);
          } else {
            new LightStart(sealer, Stage.fingerprint(build), stage.addresses, relay).run();
            light.add(System.currentTimeMillis() - startMs, 1);
          }
        });
    double linkSeconds = 8e-6 * packBytes * hosts / mbit;
    System.out.printf(
        "%d of the nodes die. The links need %s s for a pack of %s MB to each host. The survivors sent %s packs.%n",
        kill,
        format((linkSeconds - kill * KILL_AFTER_MS / 1e3) / survivors.size(), 2),
        format(packBytes / 1e6, 1),
        format((sentBy(survivors) - sentBefore) / packBytes, 1));
    Delays.printHeading();
    real.print("whole pack, real");
    light.print("whole pack, light");
  }

  private static double sentBy(List<Address> nodes) {
    return nodes.stream()
        .flatMap(
            node ->
                HttpCaller.askOnce(node.toString(), "GET", "/metrics", "").join().body().lines())
        .filter(line -> line.startsWith("fleetwarm_node_follow_bytes_total "))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.indexOf(' '))))
        .sum();
  }
}
