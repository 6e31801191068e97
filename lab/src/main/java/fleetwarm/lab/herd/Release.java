package fleetwarm.lab.herd;

import static fleetwarm.lab.measure.Figures.format;

import fleetwarm.client.CacheClient;
import fleetwarm.client.Counters;
import fleetwarm.client.Publication;
import fleetwarm.client.Receiver;
import fleetwarm.lab.support.LabException;
import fleetwarm.protocol.Received;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** What a rollout that seeds itself asks of the nodes, from real clients with no service. */
@Command(
    name = "release",
    description =
        "A release seeds itself while it rolls out. Prints the nodes' CPU time for a start.",
    showDefaultValues = true)
final class Release extends Scenario {
  private static final int SEEDERS_OF_A_COHORT = 2;
  private static final int BURST = 4;

  @Option(names = "--builds", description = "Builds that roll out side by side.")
  int builds = 2;

  @Option(names = "--cohorts", description = "Traffic mixes of each, with two seeders each.")
  int cohorts = 3;

  @Option(names = "--routines", description = "Routines of a build. A seeder publishes half.")
  int routines = 6_200;

  @Option(names = "--seeding", description = "Seconds that the seeders take.")
  int seedingS = 120;

  @Option(names = "--starts", description = "Instances.")
  int starts = 800;

  @Option(names = "--over", description = "Seconds in which they start.")
  int overS = 600;

  @Option(names = "--seconds", description = "How long each follows, within that time.")
  int lifeS = 145;

  private final Delays boots = new Delays();
  private final AtomicLong receivedBytes = new AtomicLong();

  @Override
  SyntheticBuild.Shape shape() {
    return SyntheticBuild.Shape.STOCK;
  }

  @Override
  void run(Stage stage) throws Exception {
    int seeders = builds * cohorts * SEEDERS_OF_A_COHORT;
    double before = stage.nodes.cpuSeconds();
    double[] seeding = {0};
    Parallel.run(
        seeders + starts,
        worker -> {
          if (worker < seeders) {
            seed(stage, worker);
            seeding[0] = stage.nodes.cpuSeconds() - before;
          } else {
            follow(stage, worker - seeders);
          }
        });
    double cpu = stage.nodes.cpuSeconds() - before;
    System.out.printf(
        "the nodes used %s CPU-seconds, %s of them during the seeding: %s s a start%nan instance received %s MB%n",
        format(cpu, 0),
        format(seeding[0], 0),
        format(cpu / starts, 2),
        format(receivedBytes.get() / 1e6 / starts, 1));
    Delays.printHeading();
    boots.print("whole pack");
  }

  private CacheClient.Config config(Stage stage, int number) {
    return new CacheClient.Config(
        stage.addresses,
        stage.key,
        Stage.fingerprint(number % builds),
        "mix" + number / builds % cohorts);
  }

  private void seed(Stage stage, int number) throws InterruptedException {
    try (CacheClient seeder = CacheClient.start(config(stage, number), entries -> {})) {
      List<Publication> publications = new ArrayList<>();
      Random random = new Random(number);
      long startMs = System.currentTimeMillis();
      int first = number / builds / cohorts;
      for (int routine = first; routine < routines; routine += SEEDERS_OF_A_COHORT) {
        if (random.nextInt(BURST) == 0) {
          long dueMs = startMs + 1_000L * seedingS * routine / routines;
          Thread.sleep(Math.max(0, dueMs - System.currentTimeMillis()));
        }
        byte[] code = stage.build.code(number * routines + routine);
        publications.add(
            seeder.publish(
                SyntheticBuild.name(routine),
                routines - routine,
                code,
                stage.build.parts(routine)));
      }
      for (Publication publication : publications) {
        Stage.requireSaved(publication, seeder);
      }
    }
  }

  private void follow(Stage stage, int number) throws InterruptedException {
    long atMs = 1_000L * overS * number / starts;
    Thread.sleep(atMs);
    Installer installer = new Installer();
    try (CacheClient client = CacheClient.start(config(stage, number), installer)) {
      installer.client.complete(client);
      Thread.sleep(Math.max(Stage.SETTLE_MS, Math.min(1_000L * lifeS, 1_000L * overS - atMs)));
      Counters counters = client.counters();
      if (counters.bootNs() == 0) {
        throw new LabException("an instance got no pack: " + counters.problem());
      }
      boots.add(counters.bootNs() / 1_000_000, 1);
      receivedBytes.addAndGet(counters.packBytes() + counters.feedBytes());
    }
  }

  /** Reports the first variant of each routine as installed. */
  private static final class Installer implements Receiver {
    final CompletableFuture<CacheClient> client = new CompletableFuture<>();
    private final BitSet installed = new BitSet();

    @Override
    public void received(List<Received> entries) {
      for (Received entry : entries) {
        int routine = SyntheticBuild.number(entry.routine());
        if (!installed.get(routine)) {
          installed.set(routine);
          client.join().report(entry, true);
        }
      }
    }
  }
}
