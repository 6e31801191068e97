package fleetwarm.lab.herd;

import static fleetwarm.lab.measure.Figures.format;
import static fleetwarm.lab.measure.Figures.percentile;

import fleetwarm.client.Address;
import fleetwarm.client.CacheClient;
import fleetwarm.client.Counters;
import fleetwarm.client.Receiver;
import fleetwarm.lab.measure.Loopback;
import fleetwarm.lab.support.LabException;
import fleetwarm.protocol.Received;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Real clients, which share a few cores here and so are short of CPU, as in a packed fleet. */
@Command(
    name = "boots",
    description = "Real clients boot at once, while nodes are healthy, dying, new or away.",
    showDefaultValues = true)
final class Boots extends Scenario {
  private static final String ROW = "%-34s%10s%10s%12s%12s%12s%n";
  private static final int OUTAGE_MS = 10_000;
  private static final int REST_MS = 3_000;

  @Option(names = "--clients", description = "Clients that boot at once.")
  int clients = 800;

  @Option(names = "--link-mbit", description = "Caps what each node sends, in Mbit/s; 0 for none.")
  int linkMbit;

  private final List<Throttle> throttles = new ArrayList<>();
  private final List<Address> addresses = new ArrayList<>();
  private final List<byte[]> codes = new ArrayList<>();

  @Override
  void run(Stage stage) throws IOException, InterruptedException {
    stage.seed(0, SyntheticBuild.ROUTINES);
    for (int routine = 0; routine < SyntheticBuild.ROUTINES; routine++) {
      codes.add(stage.build.code(routine));
    }
    for (Address node : stage.addresses) {
      if (linkMbit > 0) {
        throttles.add(Throttle.start(node, linkMbit));
      }
      addresses.add(linkMbit > 0 ? throttles.get(throttles.size() - 1).address() : node);
    }
    System.out.printf(ROW, "", "p50 (ms)", "p99 (ms)", "requests", "MB read", "MB on link");
    finish("warming this process", start(stage, clients), 0);
    finish("one client alone", start(stage, 1), 0);
    finish("healthy nodes", start(stage, clients), 0);

    List<Booter> herd = new ArrayList<>();
    Thread killer = new Thread(() -> killMinority(stage));
    for (int i = 0; i < clients; i++) {
      if (i == clients / 2) {
        killer.start();
      }
      herd.add(new Booter(stage));
    }
    killer.join();
    finish("a minority dies mid-transfer", herd, 0);

    stage.nodes.killAll();
    restart(stage);
    finish("all nodes just restarted", start(stage, clients), 0);

    stage.nodes.killAll();
    List<Booter> waiting = start(stage, clients);
    Thread.sleep(OUTAGE_MS);
    finish("after an outage, from first ready", waiting, restart(stage));
    System.out.printf("peak resident memory of a node: %s MB%n", format(stage.peakNodeMb(), 0));
    for (Throttle throttle : throttles) {
      throttle.close();
    }
  }

  private List<Booter> start(Stage stage, int count) {
    List<Booter> herd = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      herd.add(new Booter(stage));
    }
    return herd;
  }

  private static void killMinority(Stage stage) {
    try {
      for (int node = 0; node < stage.nodes.count() / 2; node++) {
        stage.nodes.kill(node);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns the moment at which the first node is ready. */
  private static long restart(Stage stage) throws IOException, InterruptedException {
    for (int node = 0; node < stage.nodes.count(); node++) {
      stage.nodes.startIfDead(node);
    }
    long deadlineMs = System.currentTimeMillis() + Stage.PATIENCE_MS;
    while (stage.addresses.stream().noneMatch(node -> Loopback.isReady(node.toString()))) {
      if (System.currentTimeMillis() > deadlineMs) {
        throw new LabException("no node became ready again");
      }
      Thread.sleep(20);
    }
    return System.nanoTime();
  }

  /** Waits for the herd, checks it, and prints its times from {@code sinceNs} if that is later. */
  private void finish(String name, List<Booter> herd, long sinceNs) throws InterruptedException {
    long deadlineMs = System.currentTimeMillis() + Stage.PATIENCE_MS;
    while (!herd.stream().allMatch(booter -> booter.atBoot != null)) {
      if (System.currentTimeMillis() > deadlineMs) {
        throw new LabException(name + ": some clients never booted");
      }
      Thread.sleep(20);
    }
    herd.forEach(booter -> booter.client.close());
    if (herd.stream().anyMatch(booter -> booter.correct != SyntheticBuild.ROUTINES)) {
      throw new LabException(name + ": a client did not get every routine's code exactly once");
    }
    ToDoubleFunction<Booter> ms =
        booter -> (booter.bootedNs - (sinceNs == 0 ? booter.startNs : sinceNs)) / 1e6;
    long linkBytes = throttles.stream().mapToLong(Throttle::takeBytesSent).sum();
    System.out.printf(
        ROW,
        name,
        format(percentile(herd.stream().mapToDouble(ms), 0.5), 0),
        format(percentile(herd.stream().mapToDouble(ms), 0.99), 0),
        format(mean(herd, Counters::requests), 2),
        format(mean(herd, Counters::packBytes) / 1e6, 2),
        format(linkMbit > 0 ? linkBytes / 1e6 / herd.size() : Double.NaN, 2));
    Thread.sleep(REST_MS);
  }

  private static double mean(List<Booter> herd, ToDoubleFunction<Counters> figure) {
    return herd.stream()
        .mapToDouble(booter -> figure.applyAsDouble(Objects.requireNonNull(booter.atBoot)))
        .average()
        .orElse(Double.NaN);
  }

  /** A client that checks the code it gets, and keeps none. */
  private final class Booter implements Receiver {
    final long startNs = System.nanoTime();
    final CacheClient client;
    long bootedNs;
    int correct;
    volatile @Nullable Counters atBoot;

    Booter(Stage stage) {
      synchronized (this) {
        client =
            CacheClient.start(
                new CacheClient.Config(addresses, stage.key, Stage.fingerprint(0), ""), this);
      }
    }

    @Override
    public void received(List<Received> entries) {
      for (Received entry : entries) {
        byte[] expected = codes.get(SyntheticBuild.number(entry.routine()));
        correct += Arrays.equals(entry.code().raw(entry.code().remaining()), expected) ? 1 : 0;
      }
    }

    @Override
    public synchronized void booted() {
      bootedNs = System.nanoTime();
      atBoot = client.counters();
    }
  }
}
