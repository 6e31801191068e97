package fleetwarm.lab.rollout;

import fleetwarm.lab.measure.Cache;
import fleetwarm.lab.measure.Cores;
import fleetwarm.lab.measure.LongRuns;
import fleetwarm.lab.measure.Nodes;
import fleetwarm.lab.report.Life;
import fleetwarm.lab.report.Report;
import fleetwarm.lab.report.Results;
import fleetwarm.lab.services.Workspace;
import fleetwarm.lab.support.LabException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a rollout, or one machine's share of it, from its options to its report. */
final class Rollout {
  /** Prepares the requests and right answers of these members. */
  interface Preparation {
    Fleet of(List<Member> members) throws IOException, InterruptedException;
  }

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
  private Results.Audit audit = Results.Audit.NONE;

  /** Fails if the options contradict each other. */
  void check() {
    plan.check();
    nodeOptions.faults();
  }

  /** Returns the command's exit status. */
  int run(String service, Workspace workspace, Preparation preparation)
      throws IOException, InterruptedException {
    System.out.println("Preparing requests and the stock JVM's answers");
    if (prepareOnly) {
      preparation.of(plan.members());
      return 0;
    }
    Cache given = nodeOptions.given();
    if (plan.shares > 1 && (given == null || startAt == null)) {
      throw new LabException("the shares of a rollout need a common --cache and --start-at");
    }
    Cores cores = cores();
    Files.createDirectories(out);
    Fleet fleet = preparation.of(plan.members());
    System.out.println(plan + "\n" + cores);
    cores.stepAside();
    Share share = new Share(plan, fleet, cores, workspace);
    if (given != null) {
      Clock clock = seedAndSetClock(share, given);
      share.roll(given, clock);
      runs.addAll(share.finish());
      audit = fleet.audit(given, runs, clock);
    } else {
      Nodes nodes = Nodes.start(workspace.scratch(), nodeOptions.nodes);
      Clock clock = rollOnOwnNodes(share, nodes);
      audit = fleet.audit(nodes.cache(), runs, clock);
      nodes.killAll();
    }
    System.out.println("Timing cache-free twins");
    List<Run> twins = share.baseline(longRuns.forSteadySpeed());
    runs.addAll(twins);
    List<Life> lives = runs.stream().map(run -> run.judge(twins)).toList();
    var results =
        new Results(
            service + ": " + plan,
            plan.shares,
            List.of(plan.share),
            marks,
            nodeCpuSeconds,
            audit,
            lives);
    return Report.write(results, out, System.out) ? 0 : 1;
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

  private Clock rollOnOwnNodes(Share share, Nodes nodes) throws IOException, InterruptedException {
    double cpuSecondsBefore = nodes.cpuSeconds();
    Clock clock = seedAndSetClock(share, nodes.cache());
    var schedule = FaultSchedule.start(nodeOptions.faults(), nodes, clock);
    share.roll(nodes.cache(), clock);
    marks.addAll(schedule.await());
    runs.addAll(share.finish());
    nodeCpuSeconds = nodes.cpuSeconds() - cpuSecondsBefore;
    return clock;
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
