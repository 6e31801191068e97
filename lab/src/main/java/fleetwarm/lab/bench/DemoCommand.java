package fleetwarm.lab.bench;

import static fleetwarm.lab.measure.Figures.format;

import fleetwarm.lab.measure.Cores;
import fleetwarm.lab.measure.Instance;
import fleetwarm.lab.measure.Launcher;
import fleetwarm.lab.measure.Nodes;
import fleetwarm.lab.measure.Outcome;
import fleetwarm.lab.measure.Patience;
import fleetwarm.lab.services.Mix;
import fleetwarm.lab.services.Sample;
import fleetwarm.lab.services.Service;
import fleetwarm.lab.services.Size;
import fleetwarm.lab.services.Traffic;
import fleetwarm.lab.services.Workload;
import fleetwarm.lab.services.Workspace;
import fleetwarm.lab.support.Commands;
import fleetwarm.lab.support.Scratch;
import fleetwarm.protocol.FleetKey;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Tells the project's story once, on this machine, with real processes. */
@Command(
    name = "fleetwarm demo",
    description =
        "Starts three cache nodes, seeds them from one instance of a payments service, kills a"
            + " node, and compares a cache-free start with a warm one.",
    footer = "%nExample: fleetwarm demo")
public final class DemoCommand implements Callable<Integer> {
  private static final int LEAST_SECONDS = 8;

  @Option(names = "--size", description = "The service's size: ${COMPLETION-CANDIDATES}.")
  Size size = Size.MEDIUM;

  @Option(names = "--key-file", description = "The fleet key, which is created if it is missing.")
  @Nullable String keyFile;

  public static void main(String[] arguments) {
    Commands.runAndExit(new DemoCommand(), arguments);
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (Scratch scratch = new Scratch()) {
      System.out.println("1/6 Building Lanternpay, and asking the stock JVM for the right answers");
      var sample = new Sample(Service.LANTERNPAY, size, new Workspace(scratch.folder(), scratch));
      Workload training = sample.workload(sample.ordinary(), new Traffic(Mix.RETAIL, 1, false));
      Workload workload = sample.workload(sample.ordinary(), new Traffic(Mix.RETAIL, 2, false));

      System.out.println("2/6 Starting three cache nodes");
      Launcher launcher = new Launcher(scratch, Cores.divide(null, 1));
      launcher.cores().stepAside();
      Nodes nodes = Nodes.start(scratch, 3, FleetKey.locate(keyFile));

      System.out.println("3/6 Seeding them from one instance");
      int most = size.choose(30, 36, 300);
      Outcome canary = launcher.seed(nodes.cache(), training, new Patience(0, most, System.out));
      System.out.printf("  it saved %s entries%n", format(canary.statistic("published_saved"), 0));

      System.out.println("4/6 Killing a node");
      nodes.kill(0);

      System.out.println("5/6 Starting an instance without the cache, on one core");
      Patience patience = new Patience(LEAST_SECONDS, most, System.out);
      var cacheFree = new Yardstick("cache-free", launcher.cacheFree(0, workload), patience);

      System.out.println("6/6 Starting an instance with the cache, on the same core");
      Instance fresh = launcher.cached(0, workload, nodes.cache());
      Timed warm =
          cacheFree.time("warm", fresh, new Patience(LEAST_SECONDS, most / 3.0, System.out));
      report(cacheFree.finish(), warm);
      return 0;
    }
  }

  private static void report(Timed cacheFree, Timed warm) {
    double seconds = cacheFree.outcome().curve().lengthSeconds();
    System.out.printf("%nFull speed is %s requests a second.%n", format(cacheFree.fullSpeed(), 0));
    describe("Without the cache", cacheFree, seconds);
    describe("With the cache", warm, seconds);
    System.out.printf(
        "%nThe warm instance checked %s claims in %s ms.%n"
            + "All %s answers of both instances match the stock JVM's.%n",
        format(warm.outcome().statistic("claims_covered"), 0),
        format(warm.outcome().statistic("validation_cpu_ms"), 0),
        format(
            (double) (cacheFree.outcome().answersChecked() + warm.outcome().answersChecked()), 0));
  }

  private static void describe(String name, Timed run, double seconds) {
    System.out.printf(
        "%n%s: compiled %s routines, installed %s from the cache%n",
        name,
        format(run.outcome().statistic("compiled_locally"), 0),
        format(run.outcome().statistic("installed_from_cache"), 0));
    TextPlot.print(System.out, run, seconds);
    if (Double.isInfinite(run.start().lostSeconds())) {
      System.out.println("       It never came near full speed. Is the machine busy?");
      return;
    }
    System.out.printf(
        "       Full speed after %s s. Lost capacity: %s s.%n",
        format(run.start().secondsToFullSpeed(), 2), format(run.start().lostSeconds(), 2));
  }
}
