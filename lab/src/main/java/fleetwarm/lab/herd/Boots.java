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
import java.util.concurrent.Phaser;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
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
  private static final int WARMING_CLIENTS = 30;
  private static final int REST_MS = 3_000;

  @Option(names = "--clients", description = "Clients that boot at once.")
  int clients = 800;

  @Option(names = "--link-mbit", description = "Caps what each node sends, in Mbit/s; 0 for none.")
  int linkMbit;

  /** Clients, and the moment from which they are timed. */
  private record Herd(List<Booter> booters, long sinceNs) {}

  private @Nullable Child links;
  private List<Address> addresses = List.of();
  private final List<byte[]> codes = new ArrayList<>();

  @Override
  void run(Stage stage) throws IOException, InterruptedException {
    stage.seed(0, SyntheticBuild.ROUTINES);
    for (int routine = 0; routine < SyntheticBuild.ROUTINES; routine++) {
      codes.add(stage.build.code(routine));
    }
    addresses = stage.addresses;
    if (linkMbit > 0) {
      links = new Child(stage, stage.pin, "links", stage.nodes.cache().addresses(), linkMbit);
      addresses = Address.parseList(links.readLine());
    }
    System.out.printf(ROW, "", "p50 (ms)", "p99 (ms)", "requests", "MB read", "MB on link");
    finish("a few, to warm this process", start(stage, WARMING_CLIENTS));
    finish("one client alone", start(stage, 1));
    finish("healthy nodes", start(stage, clients));

    Herd hit = start(stage, clients);
    long deadlineMs = System.currentTimeMillis() + Stage.PATIENCE_MS;
    while (System.currentTimeMillis() < deadlineMs
        && hit.booters.stream().filter(booter -> booter.correct > 0).count() < clients / 4) {
      Thread.sleep(5);
    }
    for (int node = 0; node < stage.nodes.count() / 2; node++) {
      stage.nodes.kill(node);
    }
    finish("a minority dies mid-transfer", hit);

    stage.nodes.killAll();
    restart(stage);
    finish("all nodes just restarted", start(stage, clients));

    stage.nodes.killAll();
    Herd waiting = start(stage, clients);
    Thread.sleep(OUTAGE_MS);
    finish("after an outage, from first ready", new Herd(waiting.booters, restart(stage)));
    System.out.printf("peak resident memory of a node: %s MB%n", format(stage.peakNodeMb(), 0));
  }

  /** Each client is started by a thread of its own, or the first would hold up the last. */
  private Herd start(Stage stage, int count) {
    List<Booter> booters = Stream.generate(Booter::new).limit(count).toList();
    Phaser gate = new Phaser(count + 1);
    for (Booter booter : booters) {
      new Thread(
              () -> {
                gate.arriveAndAwaitAdvance();
                booter.start(stage);
              })
          .start();
    }
    Herd herd = new Herd(booters, System.nanoTime());
    gate.arrive();
    return herd;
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

  /** Waits for the herd, checks what it got, and prints its row. */
  private void finish(String name, Herd timed) throws IOException, InterruptedException {
    List<Booter> herd = timed.booters;
    long deadlineMs = System.currentTimeMillis() + Stage.PATIENCE_MS;
    while (!herd.stream().allMatch(booter -> booter.atBoot != null)) {
      if (System.currentTimeMillis() > deadlineMs) {
        throw new LabException(name + ": some clients never booted");
      }
      Thread.sleep(20);
    }
    herd.forEach(Booter::close);
    if (herd.stream().anyMatch(booter -> booter.correct != SyntheticBuild.ROUTINES)) {
      throw new LabException(name + ": a client did not get every routine's code exactly once");
    }
    ToDoubleFunction<Booter> ms = booter -> (booter.bootedNs - timed.sinceNs) / 1e6;
    double linkBytes = Double.NaN;
    if (links != null) {
      links.prompt();
      linkBytes = Double.parseDouble(links.readLine());
    }
    System.out.printf(
        ROW,
        name,
        format(percentile(herd.stream().mapToDouble(ms), 0.5), 0),
        format(percentile(herd.stream().mapToDouble(ms), 0.99), 0),
        format(mean(herd, Counters::requests), 2),
        format(mean(herd, Counters::packBytes) / 1e6, 2),
        format(linkBytes / 1e6 / herd.size(), 2));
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
    volatile int correct;
    volatile long bootedNs;
    volatile @Nullable Counters atBoot;
    private @Nullable CacheClient client;

    synchronized void start(Stage stage) {
      client =
          CacheClient.start(
              new CacheClient.Config(addresses, stage.key, Stage.fingerprint(0), ""), this);
    }

    synchronized void close() {
      Objects.requireNonNull(client).close();
    }

    @Override
    public synchronized void received(List<Received> entries) {
      for (Received entry : entries) {
        byte[] expected = codes.get(SyntheticBuild.number(entry.routine()));
        correct += Arrays.equals(entry.code().raw(entry.code().remaining()), expected) ? 1 : 0;
      }
    }

    @Override
    public synchronized void booted() {
      bootedNs = System.nanoTime();
      atBoot = Objects.requireNonNull(client).counters();
    }
  }
}
