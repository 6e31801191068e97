package fleetwarm.lab.herd;

import static fleetwarm.lab.measure.Figures.format;
import static fleetwarm.lab.measure.Figures.percentile;

import fleetwarm.client.CacheClient;
import fleetwarm.client.Publication;
import fleetwarm.client.admin.CacheAdmin;
import fleetwarm.codec.ByteWriter;
import fleetwarm.lab.support.LabException;
import fleetwarm.protocol.Hash;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.DoubleSupplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Each publisher saves a burst of new entries, waits for it, and starts the next. etcd gets a burst
 * as one transaction, with a value for each entry as large as its code and its list of parts.
 */
@Command(
    name = "publishes",
    description = "Saved publishes a second beside etcd, and the time to saved while a node dies.",
    showDefaultValues = true)
final class Publishes extends Scenario {
  private static final String ROW = "%-28s%12s%10s%10s%10s%22s%n";
  private static final int CHECKERS = 32;

  @Option(names = "--publishers", description = "Clients that publish at once.")
  int publishers = 256;

  @Option(names = "--burst", description = "Entries that each has in flight, up to 128.")
  int burst = 1;

  @Option(names = "--seconds", description = "The length of each measurement, and of a warm-up.")
  int seconds = 8;

  /** Saves routines from {@code first} on, and returns once all of them are. */
  private interface Saver {
    void save(int publisher, int first) throws InterruptedException;
  }

  private final AtomicInteger nextRoutine = new AtomicInteger();

  @Override
  void run(Stage stage) throws IOException, InterruptedException, ExecutionException {
    System.out.printf("%d publishers with %d in flight each%n", publishers, burst);
    System.out.printf(
        ROW, "", "saved/s", "p50 (ms)", "p99 (ms)", "max (ms)", "server CPU (us each)");
    measureNodes(stage);
    stage.nodes.killAll();
    if (Rival.isInstalled("etcd")) {
      measureEtcd(stage);
    }
  }

  private void measureNodes(Stage stage) throws InterruptedException, ExecutionException {
    List<CacheClient> clients = new ArrayList<>();
    for (int i = 0; i < publishers; i++) {
      clients.add(CacheClient.startWithoutReceiving(stage.config(0)));
    }
    Queue<Hash> saved = new ConcurrentLinkedQueue<>();
    Saver saver =
        (publisher, first) -> {
          List<Publication> publications = new ArrayList<>();
          for (int routine = first; routine < first + burst; routine++) {
            publications.add(stage.publish(clients.get(publisher), routine, 1));
          }
          for (Publication publication : publications) {
            Stage.requireSaved(publication, clients.get(publisher));
            saved.add(publication.entry().name());
          }
        };
    measure("fleetwarm, warming", saver, stage.nodes::cpuSeconds, () -> {});
    measure("fleetwarm", saver, stage.nodes::cpuSeconds, () -> {});
    double peakMb = stage.peakNodeMb();
    measure("fleetwarm, a node dies", saver, stage.nodes::cpuSeconds, () -> stage.nodes.kill(0));
    clients.forEach(CacheClient::close);
    System.out.printf("peak resident memory of a node: %s MB%n", format(peakMb, 0));
    checkSaved(stage, List.copyOf(saved));
  }

  /** Fetches a sample of what was saved from the nodes that are left, and counts the rest. */
  private static void checkSaved(Stage stage, List<Hash> saved)
      throws InterruptedException, ExecutionException {
    int each = 100;
    Parallel.run(
        CHECKERS,
        worker -> {
          Random random = new Random(worker);
          try (var admin = new CacheAdmin(stage.addresses, stage.key, Duration.ofSeconds(30))) {
            for (int i = 0; i < each; i++) {
              Hash name = saved.get(random.nextInt(saved.size()));
              if (admin.fetch(Stage.fingerprint(0), name).entries().isEmpty()) {
                throw new LabException("the saved entry " + name + " is lost");
              }
            }
          }
          if (worker == 0 && stage.nodes.cache().entries() < saved.size()) {
            throw new LabException("no node holds as many entries as were saved");
          }
        });
    System.out.printf(
        "%,d saved; a node holds as many, and %,d picked at random were fetched%n",
        saved.size(), CHECKERS * each);
  }

  private void measureEtcd(Stage stage)
      throws IOException, InterruptedException, ExecutionException {
    try (Rival etcd = Rival.etcd(stage)) {
      List<EtcdCaller> callers = new ArrayList<>();
      for (int i = 0; i < publishers; i++) {
        callers.add(EtcdCaller.connect(etcd.addresses.get(i % etcd.addresses.size())).join());
      }
      byte[] partNames = new byte[stage.build.parts(0).size() * Hash.BYTES];
      new Random(1).nextBytes(partNames);
      Saver saver =
          (publisher, first) -> {
            Map<String, byte[]> values = new HashMap<>();
            for (int routine = first; routine < first + burst; routine++) {
              byte[] value =
                  new ByteWriter().raw(stage.build.code(routine)).raw(partNames).toByteArray();
              // Keys that rise suit etcd's tree best.
              values.put("entry/" + (1_000_000_000 + routine), value);
            }
            callers.get(publisher).put(values).join();
          };
      measure("etcd, warming", saver, etcd::cpuSeconds, () -> {});
      measure("etcd", saver, etcd::cpuSeconds, () -> {});
      callers.forEach(EtcdCaller::close);
    }
  }

  /** The fault strikes half way. */
  private void measure(String name, Saver saver, DoubleSupplier cpuSeconds, Stage.Action fault)
      throws InterruptedException, ExecutionException {
    Queue<Double> burstMs = new ConcurrentLinkedQueue<>();
    double cpuBefore = cpuSeconds.getAsDouble();
    long startNs = System.nanoTime();
    long endNs = startNs + seconds * 1_000_000_000L;
    Parallel.run(
        publishers + 1,
        worker -> {
          if (worker == publishers) {
            Thread.sleep(seconds * 500L);
            fault.run();
            return;
          }
          for (long beganNs = System.nanoTime(); beganNs < endNs; beganNs = System.nanoTime()) {
            saver.save(worker, nextRoutine.getAndAdd(burst));
            burstMs.add((System.nanoTime() - beganNs) / 1e6);
          }
        });
    System.out.printf(
        ROW,
        name,
        format(burstMs.size() * 1e9 * burst / (System.nanoTime() - startNs), 0),
        format(percentile(burstMs.stream().mapToDouble(ms -> ms), 0.5), 1),
        format(percentile(burstMs.stream().mapToDouble(ms -> ms), 0.99), 1),
        format(percentile(burstMs.stream().mapToDouble(ms -> ms), 1), 0),
        format((cpuSeconds.getAsDouble() - cpuBefore) * 1e6 / burstMs.size() / burst, 0));
  }
}
