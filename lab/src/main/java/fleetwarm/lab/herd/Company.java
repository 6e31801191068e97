package fleetwarm.lab.herd;

import static fleetwarm.lab.measure.Figures.format;

import fleetwarm.lab.measure.Cache;
import fleetwarm.lab.measure.Launcher;
import fleetwarm.lab.support.LabException;
import fleetwarm.node.disk.Descriptors;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The load of a whole company, and each of the cache's gates under it. */
@Command(
    name = "company",
    description = "Many builds, followers and seeders at once, while nodes fail.",
    showDefaultValues = true)
final class Company extends Scenario {
  private static final int CROWD_SIZE = 10_000;
  private static final int SMALL_ROUTINES = 10;

  /** So many later builds displace the packs of the whole ones. */
  private static final int MORE_THAN_KEPT_PACKS = 512;

  /** The number of the first new build. */
  private static final int FIRST_SEEDED = 1_000_000;

  @Option(names = "--builds", description = "Stored builds, each with followers.")
  int builds = 2_000;

  @Option(names = "--whole", description = "Those of them that have --routines. The rest have 10.")
  int whole = 200;

  @Option(names = "--routines", description = "Entries of a build. 4,200 are stored as 26 MB.")
  int routines = 4_200;

  @Option(names = "--followers", description = "The nth build has an nth as many as the first.")
  int followers = 40_000;

  @Option(names = "--seeders", description = "New builds that are seeded at once.")
  int seeders = 50;

  @Option(names = "--rate", description = "Entries a second of each seeder.")
  int rate = 100;

  @Option(names = "--seconds", description = "The longest that the seeders go on.")
  int seconds = 120;

  @Option(names = "--herd", description = "Downloads of one pack at once, during the seeding.")
  int herd = 800;

  @Option(names = "--packs", description = "Packs that no node has open, asked for at once.")
  int packs = 50;

  @Option(names = "--kill", description = "Nodes to kill a third into the seeding.")
  int kill = 2;

  private double peakMb;

  @Override
  SyntheticBuild.Shape shape() {
    return SyntheticBuild.Shape.STOCK;
  }

  @Override
  boolean hasCoresForEachNode() {
    return true;
  }

  @Override
  void run(Stage stage) throws Exception {
    if (whole > builds || packs >= whole || 2 * kill >= nodeCount) {
      throw new LabException("it takes --packs < --whole <= --builds, and a majority left alive");
    }
    int room = Descriptors.ofThisProcess().connections() / 8 * 7 * (nodeCount - kill);
    if (followers > room) {
      throw new LabException(
          "ulimit -n leaves the surviving nodes room for only " + room + " followers");
    }
    fill(stage);
    if (builds < whole + MORE_THAN_KEPT_PACKS) {
      restart(stage);
    }
    List<Child> crowds = startCrowds(stage);
    timeStatus(stage);
    serve(stage, crowds);
    notePeak(stage);
    timeReturn(stage);
    timeQuietPacks(stage);
    if (nodeCount > 1) {
      timeCatchUp(stage);
    }
    notePeak(stage);
    System.out.printf("peak resident memory of a node: %s MB%n", format(peakMb, 0));
  }

  private int seededRoutines() {
    return Math.min(routines, rate * seconds);
  }

  private int routinesOf(int build) {
    return build < whole ? routines : SMALL_ROUTINES;
  }

  private void fill(Stage stage) throws InterruptedException, ExecutionException {
    long startNs = System.nanoTime();
    AtomicInteger next = new AtomicInteger();
    Parallel.run(
        Math.max(2, Runtime.getRuntime().availableProcessors()),
        worker -> {
          for (int build = next.getAndIncrement(); build < builds; build = next.getAndIncrement()) {
            stage.save(build, routinesOf(build));
          }
        });
    System.out.printf("filled in %s s%n", secondsSince(startNs));
  }

  /** After this the nodes have only the latest packs open. */
  private void restart(Stage stage) throws IOException, InterruptedException {
    notePeak(stage);
    stage.nodes.killAll();
    stage.startDeadNodes();
  }

  private List<Child> startCrowds(Stage stage) throws IOException {
    int count = 1 + (followers - 1) / CROWD_SIZE;
    List<Child> crowds = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      Cache cache = stage.nodes.cache();
      crowds.add(
          new Child(
              stage,
              "staff",
              cache.addresses(),
              cache.keyFile(),
              followers / count,
              builds,
              FIRST_SEEDED,
              seeders));
    }
    for (Child crowd : crowds) {
      crowd.readLine();
    }
    return crowds;
  }

  private static void timeStatus(Stage stage) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(Launcher.script(), "status"));
    command.addAll(stage.nodes.cache().arguments());
    long startNs = System.nanoTime();
    long lines = stage.scratch.run(new ProcessBuilder(command)).lines().count();
    System.out.printf("status: %s s for %,d lines%n", secondsSince(startNs), lines);
  }

  private void serve(Stage stage, List<Child> crowds) throws Exception {
    Traffic traffic = new Traffic(stage, builds, this::routinesOf);
    long thirdMs = 1_000L * seededRoutines() / rate / 3;
    NodeSteps steps = new NodeSteps(stage.addresses.subList(kill, nodeCount));
    double cpuBefore = stage.nodes.cpuSeconds();
    long startNs = System.nanoTime();
    Parallel.run(
        seeders + 2,
        worker -> {
          if (worker < seeders) {
            traffic.seed(FIRST_SEEDED + worker, seededRoutines(), rate);
          } else if (worker == seeders) {
            traffic.probe(3 * thirdMs);
          } else {
            Thread.sleep(thirdMs);
            notePeak(stage);
            long killNs = System.nanoTime();
            for (int node = 0; node < kill; node++) {
              stage.nodes.kill(node);
            }
            System.out.printf("the killed nodes took %s s to end%n", secondsSince(killNs));
            Thread.sleep(thirdMs);
            traffic.herd(herd, stage.addresses.subList(kill, nodeCount));
          }
        });
    System.out.printf(
        "seeded in %s s, with %s CPU-seconds of all nodes%n",
        secondsSince(startNs), format(stage.nodes.cpuSeconds() - cpuBefore, 0));
    traffic.print();
    if (IntStream.range(kill, nodeCount).anyMatch(node -> !stage.nodes.isRunning(node))) {
      throw new LabException("a node has died by itself");
    }
    steps.end().print();
    Delays.printHeading();
    Staff.collect(crowds, traffic, seededRoutines());
  }

  private static void timeReturn(Stage stage) throws IOException, InterruptedException {
    long startNs = System.nanoTime();
    stage.startDeadNodes();
    System.out.printf("the killed nodes are ready again after %s s%n", secondsSince(startNs));
  }

  /** Real clients, which check that every entry comes. */
  private void timeQuietPacks(Stage stage) throws InterruptedException, ExecutionException {
    Delays delays = new Delays();
    NodeSteps steps = new NodeSteps(stage.addresses);
    double cpuBefore = stage.nodes.cpuSeconds();
    Parallel.run(
        packs,
        worker -> {
          long startMs = System.currentTimeMillis();
          Stage.boot(stage.config(1 + worker), routines);
          delays.add(System.currentTimeMillis() - startMs, 1);
        });
    delays.print("quiet pack");
    System.out.printf(
        "meanwhile the nodes built %d, and used %s CPU-seconds%n",
        steps.end().count("pack"), format(stage.nodes.cpuSeconds() - cpuBefore, 0));
  }

  private static void timeCatchUp(Stage stage) throws IOException, InterruptedException {
    double gb = stage.storedBytes() / 1e9;
    stage.nodes.wipe(0);
    long startNs = System.nanoTime();
    stage.startDeadNodes();
    double seconds = (System.nanoTime() - startNs) / 1e9;
    System.out.printf(
        "a wiped node caught up on %s GB in %s s: %s s a GB%n",
        format(gb, 2), format(seconds, 1), format(seconds / gb, 1));
  }

  private void notePeak(Stage stage) {
    peakMb = Math.max(peakMb, stage.peakNodeMb());
  }

  private static String secondsSince(long startNs) {
    return format((System.nanoTime() - startNs) / 1e9, 1);
  }
}
