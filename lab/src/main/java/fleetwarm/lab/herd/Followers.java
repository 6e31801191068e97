package fleetwarm.lab.herd;

import static fleetwarm.lab.measure.Figures.format;

import fleetwarm.client.CacheClient;
import fleetwarm.client.Publication;
import fleetwarm.lab.measure.Cache;
import fleetwarm.lab.support.LabException;
import fleetwarm.protocol.Heartbeat;
import fleetwarm.protocol.Received;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Each entry carries the time of its publish in place of a hotness, so any process can time it. */
@Command(
    name = "followers",
    description = "Followers stay connected while a new build publishes. Times each delivery.",
    showDefaultValues = true)
final class Followers extends Scenario {
  static final int NEW_BUILD = 1;

  private static final String ROW = "%-18s%12s%12s%10s%10s%10s%n";
  private static final int CROWD_SIZE = 10_000;
  private static final int PHASES = 10;

  @Option(names = "--real", description = "Real clients. Each needs a thread and about 5 MB.")
  int real = 200;

  @Option(names = "--light", description = "Followers that share the work of decoding.")
  int light = 3_800;

  @Option(names = "--routines", description = "Entries that the new build publishes.")
  int routines = SyntheticBuild.ROUTINES;

  @Option(names = "--rate", description = "Entries a second.")
  int rate = 100;

  @Option(names = "--kill", description = "Nodes to kill half way. Use it with --light 0.")
  int kill;

  @Option(
      names = "--settle",
      description =
          "Seconds before the idle nodes are timed. New nodes spend the first on compiling.")
  int settleS = 5;

  private final AtomicLongArray slowestSaveMs = new AtomicLongArray(PHASES);
  private final AtomicLongArray slowestArrivalMs = new AtomicLongArray(PHASES);

  @Override
  void run(Stage stage) throws IOException, InterruptedException {
    stage.seed(0, routines);
    List<Child> crowds = startCrowds(stage);
    Delays realDelays = new Delays();
    List<CacheClient> clients = new ArrayList<>();
    for (int i = 0; i < real; i++) {
      clients.add(CacheClient.start(stage.config(NEW_BUILD), batch -> note(batch, realDelays)));
      Thread.sleep(2);
    }
    for (Child crowd : crowds) {
      crowd.readLine();
    }
    Thread.sleep(settleS * 1_000L);
    // Long enough for every follower to ask again.
    double idleCores = nodeCores(stage, () -> Thread.sleep(Heartbeat.LONGEST_WAIT_MS));
    double busyCores = nodeCores(stage, () -> publish(stage));

    Delays lightDelays = new Delays();
    long failures = 0;
    for (Child crowd : crowds) {
      crowd.prompt();
    }
    for (Child crowd : crowds) {
      failures += Long.parseLong(crowd.readLine());
      lightDelays.merge(crowd.readLine());
    }
    realDelays.awaitTotal((long) real * routines);
    double feedMb = clients.stream().mapToLong(client -> client.counters().feedBytes()).sum() / 1e6;
    clients.forEach(CacheClient::close);

    System.out.printf(ROW, "publish to arrival", "followers", "missing", "p50 (ms)", "p99", "max");
    long missing = print("real", real, realDelays) + print("light", light, lightDelays);
    System.out.printf(
        "a real follower read %s MB; %,d requests of light ones failed%n"
            + "cores used by all nodes: %s idle, %s while publishing; peak resident %s MB%n",
        format(feedMb / real, 2),
        failures,
        format(idleCores, 2),
        format(busyCores, 2),
        format(stage.peakNodeMb(), 0));
    System.out.printf(
        "the slowest of each tenth of the run, in ms from the publish%n"
            + "  to saved:           %s%n  to a real follower: %s%n",
        slowestSaveMs, slowestArrivalMs);
    if (missing != 0) {
      throw new LabException("not every entry reached every follower exactly once");
    }
  }

  private List<Child> startCrowds(Stage stage) throws IOException {
    List<Child> crowds = new ArrayList<>();
    for (int left = light; left > 0; left -= CROWD_SIZE) {
      Cache cache = stage.nodes.cache();
      int size = Math.min(left, CROWD_SIZE);
      crowds.add(new Child(stage, "crowd", cache.addresses(), cache.keyFile(), size, routines));
    }
    return crowds;
  }

  private void publish(Stage stage) throws InterruptedException {
    try (CacheClient canary = CacheClient.startWithoutReceiving(stage.config(NEW_BUILD))) {
      List<Publication> publications = new ArrayList<>();
      long startMs = System.currentTimeMillis();
      for (int routine = 0; routine < routines; routine++) {
        Thread.sleep(Math.max(0, startMs + routine * 1_000L / rate - System.currentTimeMillis()));
        publications.add(stage.publish(canary, routine, System.currentTimeMillis()));
        for (int node = 0; routine == routines / 2 && node < kill; node++) {
          stage.nodes.kill(node);
        }
      }
      for (int routine = 0; routine < routines; routine++) {
        Stage.requireSaved(publications.get(routine), canary);
        long savedMs = publications.get(routine).elapsedNs() / 1_000_000;
        slowestSaveMs.accumulateAndGet(phase(routine), savedMs, Math::max);
      }
    }
  }

  private void note(List<Received> batch, Delays delays) {
    long nowMs = System.currentTimeMillis();
    for (Received entry : batch) {
      delays.add(nowMs - entry.hotness(), 1);
      int phase = phase(SyntheticBuild.number(entry.routine()));
      slowestArrivalMs.accumulateAndGet(phase, nowMs - entry.hotness(), Math::max);
    }
  }

  private int phase(int routine) {
    return (int) ((long) routine * PHASES / routines);
  }

  /** Returns how many deliveries are missing. */
  private long print(String kind, int followers, Delays delays) {
    long missing = (long) followers * routines - delays.total();
    System.out.printf(
        ROW,
        kind,
        format(followers, 0),
        format((double) missing, 0),
        format(delays.percentileMs(0.5), 0),
        format(delays.percentileMs(0.99), 0),
        format(delays.percentileMs(1), 0));
    return Math.abs(missing);
  }

  private static double nodeCores(Stage stage, Stage.Action action) throws InterruptedException {
    double before = stage.nodes.cpuSeconds();
    long startNs = System.nanoTime();
    action.run();
    return (stage.nodes.cpuSeconds() - before) * 1e9 / (System.nanoTime() - startNs);
  }
}
