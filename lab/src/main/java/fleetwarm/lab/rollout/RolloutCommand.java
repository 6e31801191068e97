package fleetwarm.lab.rollout;

import fleetwarm.lab.measure.Cache;
import fleetwarm.lab.measure.Cores;
import fleetwarm.lab.measure.Launcher;
import fleetwarm.lab.measure.LongRuns;
import fleetwarm.lab.measure.Nodes;
import fleetwarm.lab.report.Life;
import fleetwarm.lab.report.Report;
import fleetwarm.lab.report.Results;
import fleetwarm.lab.services.Sample;
import fleetwarm.lab.services.ServiceOptions;
import fleetwarm.lab.support.Commands;
import fleetwarm.lab.support.LabException;
import fleetwarm.lab.support.Scratch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a rollout, or one machine's share of it, from its options to its report. */
@Command(
    name = "fleetwarm lab rollout",
    description =
        "Starts a fleet of real instances, checks every answer against the stock JVM, then times"
            + " cache-free twins, and writes results.json, report.html and capacity.svg.",
    footer =
        "%nExample: fleetwarm lab rollout --instances 8 --seeded --fault 0.3:kill:busiest --out out")
public final class RolloutCommand implements Callable<Integer> {
  @Mixin ServiceOptions serviceOptions = new ServiceOptions();
  @Mixin Plan plan = new Plan();
  @Mixin NodeOptions nodeOptions = new NodeOptions();

  @Option(
      names = "--start-at",
      paramLabel = "UNIX_SECONDS",
      description = "When the first new instance starts (default: as soon as possible).")
  @Nullable Double startAt;

  @Option(
      names = "--cores",
      description = "The instances' cores, such as 1-7 (default: all but an eighth, or one).")
  @Nullable String coreList;

  @Mixin LongRuns longRuns = new LongRuns();

  @Option(
      names = "--prepare-only",
      description = "Fill --work with what this share needs, and end.")
  boolean prepareOnly;

  @Option(names = "--out", paramLabel = "DIR", description = "Where to write.")
  Path out = Path.of("rollout");

  private final List<Run> runs = new ArrayList<>();
  private final List<Results.Mark> marks = new ArrayList<>();
  private double nodeCpuSeconds = Double.NaN;

  public static void main(String[] arguments) {
    Commands.runAndExit(new RolloutCommand(), arguments);
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    plan.check();
    List<Fault> faults = nodeOptions.faults();
    try (Scratch scratch = new Scratch()) {
      if (prepareOnly) {
        prepare(serviceOptions.open(scratch));
        return 0;
      }
      Cache given = nodeOptions.given();
      if (plan.shares > 1 && (given == null || startAt == null)) {
        throw new LabException("the shares of a rollout need a common --cache and --start-at");
      }
      Launcher launcher = new Launcher(scratch, cores());
      Files.createDirectories(out);
      Sample sample = serviceOptions.open(scratch);
      Share share = new Share(plan, prepare(sample), launcher);
      System.out.println(plan + "\n" + launcher.cores());
      launcher.cores().stepAside();

      if (given != null) {
        share.roll(given, seedAndSetClock(share, given));
        runs.addAll(share.finish());
      } else {
        rollOnOwnNodes(share, Nodes.start(scratch, nodeOptions.nodes), faults);
      }
      System.out.println("Timing cache-free twins");
      List<Run> twins = share.baseline(longRuns.forSteadySpeed());
      runs.addAll(twins);
      List<Life> lives = runs.stream().map(run -> run.judge(twins)).toList();
      var results =
          new Results(
              sample + ": " + plan, plan.shares, List.of(plan.share), marks, nodeCpuSeconds, lives);
      return Report.write(results, out, System.out) ? 0 : 1;
    }
  }

  private Workloads prepare(Sample sample) {
    System.out.println("Preparing requests and the stock JVM's answers");
    Stream<List<Member>> groups = Stream.of(plan.canaries(), plan.alreadyRunning(), plan.fresh());
    return new Workloads(sample, groups.flatMap(List::stream).toList());
  }

  private Cores cores() {
    Cores cores = Cores.divide(coreList, Integer.MAX_VALUE);
    // On a core whose sharers come and go, there is no one full speed to judge a start by.
    if (plan.overSeconds > 0 && plan.busyAtOnce() > cores.count()) {
      throw new LabException(
          "%s instances would be busy at once on %s cores. Only a rollout at once can share cores:"
                  .formatted(plan.busyAtOnce(), cores.count())
              + " lengthen --over, shorten --seconds, or add cores.");
    }
    return cores;
  }

  private void rollOnOwnNodes(Share share, Nodes nodes, List<Fault> faults)
      throws IOException, InterruptedException {
    double cpuSecondsBefore = nodes.cpuSeconds();
    Clock clock = seedAndSetClock(share, nodes.cache());
    var schedule = FaultSchedule.start(faults, nodes, clock);
    share.roll(nodes.cache(), clock);
    marks.addAll(schedule.await());
    runs.addAll(share.finish());
    nodeCpuSeconds = nodes.cpuSeconds() - cpuSecondsBefore;
    nodes.killAll();
  }

  private Clock seedAndSetClock(Share share, Cache cache) throws IOException, InterruptedException {
    runs.addAll(share.seed(cache, longRuns.forCanaries()));
    double lead = plan.running > 0 ? plan.headStartSeconds : 0;
    long earliestMs = System.currentTimeMillis() + Math.round(1e3 * lead);
    long startMs = startAt == null ? earliestMs : Math.round(1e3 * startAt);
    if (startMs < earliestMs) {
      throw new LabException(
          "this share is ready " + (earliestMs - startMs) + " ms too late for --start-at");
    }
    System.out.println("Rolling out in " + (startMs - System.currentTimeMillis()) / 1000 + " s");
    return new Clock(startMs);
  }
}
